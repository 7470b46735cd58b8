# A pre-empted run held a drain

**Found by** the independent test of sharing, by a model.

**Symptom:** `drain` never returned for a worker that was the source of a pre-empted run's shard.

**Cause:** a shard without a primary kept its source, drained or not, and a source is never removed.

**Fix:** a drained or impaired holder is the last choice for the source. A shard without a committed tick gives up such members at
once.

**Test:** `ClusterSizeTest.drainsEachHolderOfAPreemptedRun`.

**Cost:** none.
