# Executors of thousands of shards take heap outside any budget (open)

**Found by** a review of the workers' memory, by a model.

**Symptom.** One dense run of 4,096 shards on one worker had 1.3 GB live in a heap of 2 GiB, and advanced. Two such runs stopped at
tick 3 for over 200 s, and their worker stopped answering. It logged no `OutOfMemoryError` in that time. Each was tried once, on busy cores.

**Cause.** An executor, its outboxes and its inbox have arrays with an element per shard of the run, about 200 KB in all at 4,096 shards.
`PinnedHeap` counts only fields.

**Fix.** None. Charging 48 bytes per pair of shards to `PinnedHeap` kept the second run out, but neither run completed in that trial: an audit
discarded one executor of the first, and the second, which waited with a third of its executors, probably took its place. The worker's event loop was
saturated and the coordinator grew to 8.8 GB, so the heap is not the only limit at this size. The charge was removed, since it would also stop runs that complete.

**Test.** `ExecutorHeapTest.estimatesArraysWithAnElementPerShard`, expected to fail. It shows the missing charge, not the stall.

**Cost.** None.
