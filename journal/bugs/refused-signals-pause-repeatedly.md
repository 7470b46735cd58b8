# A shard whose signals a worker refused did not pause its run with that limit

**Found by** a review of the workers' memory, by a model.

**Symptom.** A hub's inbox above an eighth of the heap gave its run a stall for memory that ended with each retry. Only the worker's log named the limit,
and each lower run could be suspended once in vain.

**Cause.** The planner learned the size of a shard's signals from tick reports, and a refused tick has none.

**Fix.** A replica's status has the refused size until that tick is committed, and `LoadMonitor` treats it like a reported one. The shard moves to a larger heap, or the
run stays paused with `Stall.Resource.HEAP`, which names the heap that it needs and pre-empts nothing.

**Test.** `HeapLimitTest.pausesOnceWhileInboxOfOneShardExceedsTheLimit`.

**Cost.** One number per replica in each status.
