# Output rows ended the worker

**Found by** the earlier work on signal memory, which documented it; the independent test of sharing, by a model, wrote its
script.

**Symptom.** 500 MB of rows in one tick ended a worker with a heap of 384 MB.

**Cause.** Executors keep unsealed rows on the heap, and only later ticks were held back.

**Fix.** The task that produces, replays or restores rows reserves them in `PinnedHeap`, as for
[fields](bug-many-fields-end-worker.md), and sealing releases them. Spilling the rows would let the run continue, but checkpoints
and seals both read them from memory; that was left. The send queues, which K12 also names, are unchanged.

**Test.** `HeapLimitTest.stopsRunWhoseRowsExceedTheHeap`, `PinnedHeapTest`.

**Cost.** One lock per shard and tick with rows. A run whose unsealed rows exceed half of a worker's heap waits for more workers
or a larger heap.
