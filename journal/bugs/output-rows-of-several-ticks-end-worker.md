# Output rows of consecutive ticks ended a worker with a small heap

**Found by** the independent test of the fixes of the clients, by a model.

**Symptom.** With `-Xmx384m` and 70 MB of rows per tick, the worker ran out of memory in its third tick. With the default heap,
365 MB per tick completed.

**Cause.** The backpressure allowed 96 MiB of committed rows and another 96 MiB or two ticks, whatever the heap. The
[limit on rows](known-k12-output-rows-end-worker.md), half of the heap, did not count the copies of checkpoints, seals and a jar's replies.

**Fix.** [Rows are spilled](unsealed-rows-deadlock-runs.md) beyond the run's share, which is at most a quarter of the heap, and a
checkpoint's header is written without a copy. A lower limit without spilling had been rejected, since it would stop runs that complete.

**Test.** `HeapLimitTest.completesRunWhoseRowsOfSeveralTicksExceedTheHeap`.

**Cost.** That of the spilling.
