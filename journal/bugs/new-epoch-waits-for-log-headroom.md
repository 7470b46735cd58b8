# A run on a nearly full disk hung after a failover or a pre-emption

**Found by** the script of [another bug](spilled-rows-deadlock-runs-on-disk.md), after the fix of that one.

**Symptom.** A resumed run stayed `RUNNING` without a reason, one tick before the tick that its executors had reached.

**Cause.** `ReleaseGate` spaces releases by the logs' headroom, and without headroom it waits for checkpoints. The barrier of a new epoch starts at the
committed tick, while the executors keep or replay their uncommitted ticks. Their checkpoints need the commit of those ticks, which needs their release.

**Fix.** Ticks that a primary has already executed are not spaced.

**Test.** `SpilledRowsTest.releasesExecutedTicksAgainAfterAFailover`. A first version suspended the run instead, and passed without the fix, because
the ticks were released again before the workers had measured their disks.

**Cost.** None: those ticks were released once before.
