# A run waited without a reason for a primary on a hung disk

**Found by** a review of placement, by a model.

**Symptom.** If no other worker of the run had spare memory, the run stayed `RUNNING` and never ended. Once cancelled, it kept its
reservation, and its export waited without a reason.

**Cause.** Only a primary can store its shard's rows and snapshots. The planner found no successor and reported no shortage, so no further
worker was polled, and the timeouts for stalled runs never started.

**Fix.** `StrandedPrimaries` makes the pool poll further workers. After 10 s without a tick, the run pauses for memory and names the disk.
It can then be pre-empted, or is retired if it has ended. The first attempt only reported the stall, and the simulation found a commit of a paused run.
A timeout on every job was rejected: a heavy snapshot takes minutes, and with spare memory the final audit, the last seal and the
final snapshot already follow the migration, which `endsRunWhoseWorkerHangsAtTheFinalTick` shows without the fix too.

**Test.** `StrandedPrimaryTest`.

**Cost.** Such a run stays paused until the disk is writable or the shard has moved.
