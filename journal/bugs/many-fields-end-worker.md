# Many fields times many shards ended the worker

**Found by** the independent test of sharing, by a model.

**Symptom.** 200,000 fields on 128 shards exhausted a heap of 2 GB before tick 0.

**Cause.** An executor has objects on the heap for each field, and only its native memory was budgeted.

**Fix.** `PinnedHeap` gives half of the heap to what executors cannot spill. An executor reserves 512 bytes per field before it is
created. If they do not fit, the worker reports why, the shard moves to another worker, or the run waits with that reason. A run
with at most half an equal part of the limit always gets its bytes, so the run that filled the heap stops no other.

**Test.** `HeapLimitTest.stopsRunWhoseFieldsExceedTheHeap`, `PinnedHeapTest`.

**Cost.** A run that needed over half of a heap for its fields now waits. It stays `RUNNING` with its reason.
