# The engine's row buffers kept a whole tick's rows on the heap

**Found by** a review of the workers' memory, by a model.

**Symptom.** A jar with 520 MB of rows per tick in 64 shards exhausted its process's heap of 384 MiB, and its run failed. A built-in model has the same buffers on the worker's heap.

**Cause.** `RowBuffer` kept its array for the next tick, at 8 bytes per value, after the rows had been encoded.

**Fix.** Between ticks, an array above 32 KiB is only softly referenced. Only the shards that are executing, and [some early updates](early-updates-keep-a-tick.md), need their rows on the heap.

**Test.** `HeapLimitTest.survivesRunWhoseRowsOfOneTickExceedTheHeap`, whose run must now complete.

**Cost.** The array is allocated again after the collector has cleared it.
