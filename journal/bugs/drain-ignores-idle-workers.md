# `drain` did not return although idle workers had room for the shard

**Found by** the check `drain-ignores-idle-workers`.

**Cause.** The planner sees only the workers that the run polls. A primary that could not leave a drained worker made the run poll no others, and admission
extends a pool only until the run just fits.

**Fix.** A primary on a drained or faulty worker that gets no successor, for lack of memory or disk, counts as a shortage in `WorkerPool`. So does a missing
replica of a pre-empted run, whose plans reported none. Other runs' standbys are asked to yield only after 2 s, in which up to 128 further workers are polled.

**Test.** `DrainTest.movesShardToIdleWorkerOutsideThePool`.
