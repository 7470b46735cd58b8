# A run near the heap limit for executors does not resume after a worker's restart (open)

**Found by** the independent test of the fixes, by a model.

**Symptom.** A model's fields took 73% of the limit for executors on each of three workers. One worker was killed, and restarted 15 s later. After another 150 s
the run was still `RUNNING` at the same tick, with the reason "The heap has no room for the fields of the run's shards". It kept its reservation.

**Cause.** The planner does not know `PinnedHeap`'s limit. The survivors take over more primaries than fit, refuse them all, and get `Impairment.EXECUTOR`.
Evacuating one puts too many primaries on another, and nothing restores the even placement.

**Fix.** None was tried, for lack of time. Placement needs the heap of an executor and each worker's limit, so that the run pauses for memory during the outage.

**Test.** `ExecutorHeapLimitTest.resumesRunAfterRestartOfAWorkerWhoseShardsFitNowhereElse`, expected to fail. Six of six seeds hung, and all six resumed with executors
that fit on the two survivors.

**Cost.** None.
