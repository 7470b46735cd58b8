# Output rows of consecutive ticks end a worker with a small heap (open)

**Found by** the independent test of the fixes of the clients, by a model.

**Symptom.** With `-Xmx384m` and 70 MB of rows per tick, the worker ran out of memory in its third tick. With the default heap,
365 MB per tick completed.

**Cause.** From the code: the backpressure allows 96 MiB of committed rows and another 96 MiB or two ticks, whatever the heap. The
[limit on rows](bug-known-k12-output-rows-end-worker.md) does not count the copies of checkpoints, seals and a jar's replies.

**Fix.** None yet. A lower limit for small heaps was rejected: it would lie below the backpressure, and stop runs that complete
today. The backpressure must follow the workers' heaps.

**Test.** `HeapLimitTest.completesRunWhoseRowsOfSeveralTicksExceedTheHeap`, which is expected to fail.

**Cost.** None.
