# Two runs of thousands of shards stalled their worker and coordinator

**Found by** a review of the workers' memory, by a model.

**Symptom.** One dense run of 4,096 shards on one worker had 1.3 GB live in a heap of 2 GiB, and advanced. Two such runs stopped at
tick 3 for over 200 s, and their worker stopped answering.

**Cause.** An executor, its outboxes and its inboxes have arrays with an element per shard: 30 bytes per pair of shards in a sparse run, and up to 70
in a dense one. `PinnedHeap` counted only fields. Once they were counted, the first run still stopped. The second, which was paused for memory, was planned
again and again on the coordinator's event loop, and each plan summed a worker's shards for every unplaced shard. A tick of the first run then took a minute.

**Fix.** An executor's size includes the dense arrays, and [the planner respects it](heap-limit-run-never-resumes-after-worker-restart.md). Beside small
runs only, half of the arrays count, against three quarters of the heap, so that a sparse run that fits alone still starts. `Occupancy` keeps totals by role,
and a worker without memory is not scored. A periodic plan of an idle run waits for four times the duration of the last one, up to 4 s.
The two runs of 8 ticks now complete in turn, in about a minute.

Charging 36 bytes per pair was tried first. The paused run then kept 77% of its executors, and 1.8 GB were live. The heap was also the wrong guess for the second stall.

**Test.** `ExecutorHeapTest.estimatesArraysWithAnElementPerShard`, `PinnedHeapTest.assumesSparseTrafficWhileOtherRunsAreSmall`,
`RepackingTest.plansRunThatLacksMemoryInLinearTime`.

**Cost.** Sparse runs of thousands of shards wait for each other sooner than necessary, and get fewer standbys. A dense run alone is still admitted to a heap of
1.3 to 2 times its sparse estimate, which it can fill. With one signal type, that needs a heap below the smallest default.
