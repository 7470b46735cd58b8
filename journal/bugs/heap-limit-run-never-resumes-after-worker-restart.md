# A run near the heap limit for executors did not resume after a worker's restart

**Found by** the independent test of the fixes, by a model.

**Symptom.** A model's fields took 73% of the limit for executors on each of three workers. One worker was killed, and restarted 15 s later. After another 150 s
the run was still `RUNNING` at the same tick, with the reason "The heap has no room for the fields of the run's shards". It kept its reservation.

**Cause.** The planner did not know `PinnedHeap`'s limit. The survivors took over more primaries than fit, refused them all, and got `Impairment.EXECUTOR`.
Evacuating one put too many primaries on another, and nothing restored the even placement.

**Fix.** Each status has `ExecutorLimits`: how many executors of the run fit on that worker alone, beside other runs, and as optional standbys. `Occupancy` applies
them to every rule, and a primary or standby beyond them is placed again. A refusal is no longer an executor error. This also divides a run among unequal heaps.

A worker reports counts instead of bytes, so the limit's formula exists once. It reports no limit until it has loaded the model, so the first placement may be corrected.
If idle heaps could not hold the run, its stall is the new `Stall.Resource.HEAP`. As a stall for memory it would have suspended each lower run once in vain.

**Test.** `ExecutorHeapLimitTest.resumesRunAfterRestartOfAWorkerWhoseShardsFitNowhereElse` in three modes of verification, `dividesShardsByTheSizeOfTheHeaps` and
`preemptsNothingForRunThatIdleHeapsCannotHold`.

**Cost.** Three numbers per status. A run that cannot fit is `PAUSED` instead of `RUNNING`, and keeps the executors that it has loaded until another run needs their heap.
