# On several workers, a run waited without end for the executors' heap of a paused run

**Found by** the independent test of the fixes, by a model.

**Symptom.** A paused run of low priority had 58% of the limit for executors on each of three workers. A run of high priority and the same size stayed `RUNNING` before
tick 0 for over 120 s, and nothing was pre-empted. Its reason advised more workers or heap, but it completed once the first run was cancelled.

**Cause.** [The fix for one worker](executors-deadlock-on-heap.md) was incomplete. A refusal gave the worker `Impairment.MEMORY`, and `PrimaryRule.ensurePrimary` moved its shards
to a worker that was not yet impaired. There the run alone exceeded the limit, which `PinnedHeap` reported as a lost executor instead of a lack of memory.
So the run had no stall, and `OvercommitResolver` suspended nothing.

**Fix.** [The planner knows each worker's limits](heap-limit-run-never-resumes-after-worker-restart.md), so the shards that fit nowhere are a lasting shortage of memory.
Other runs' standbys yield to it first, and then the scheduler suspends a run. A worker no longer repeats an old refusal to keep that stall alive.

**Test.** `ExecutorHeapLimitTest.suspendsPausedRunWhoseExecutorsTakeTheHeapOfSeveralWorkers`. `startsRunBesideStandbysThatFillTheHeap` and
`completesRunWhoseStandbysFitOnlyInPart` cover the default standbys.

**Cost.** None.
