# Thousands of `count` seeds ended a worker

**Found by** a review of the memory that input can scale, by a model.

**Symptom.** 5,000 `count` seeds on 256 shards ended a worker with a 2 GiB heap.

**Cause.** Each seed has a histogram of 2 KiB in each shard's setup term, as in [the census](census-exhausts-worker-heap.md).

**Fix.** The same as for the census.

**Test.** `HeapLimitTest.completesRunWhoseSetupTermsExceedTheHeapTogether`.

**Cost.** None beyond that fix.
