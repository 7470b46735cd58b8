# On several workers, a run waits without end for the executors' heap of a paused run (open)

**Found by** the independent test of the fixes, by a model.

**Symptom.** A paused run of low priority had 58% of the limit for executors on each of three workers. A run of high priority and the same size stayed `RUNNING` before
tick 0 for over 120 s, and nothing was pre-empted. Its reason advised more workers or heap, but it completed once the first run was cancelled.

**Cause.** [The fix for one worker](bug-executors-deadlock-on-heap.md) is incomplete. A refusal gives the worker `Impairment.MEMORY`, and `PrimaryRule.ensurePrimary` moves its shards
to a worker that is not yet impaired. There the run alone exceeds the limit, which `PinnedHeap` reports as a lost executor instead of a lack of memory.
So the run has no stall, and `OvercommitResolver` suspends nothing.

**Fix.** None was tried, for lack of time. As in [the hang after a restart](bug-heap-limit-run-never-resumes-after-worker-restart.md), placement needs to know the limit.

**Test.** `ExecutorHeapLimitTest.suspendsPausedRunWhoseExecutorsTakeTheHeapOfSeveralWorkers`, expected to fail. Six of six seeds hung, and all six committed with
executors that fit together.

**Cost.** None.
