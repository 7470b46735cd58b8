# Finished runs could fill a coordinator's heap

**Found by** the work on [history offloading](../history-offloading.md), by a model.

**Symptom.** The heap grew by 1.4 KB per finished run of one shard, and by an index entry for each further shard's snapshot. Nothing limited this, and all
coordinators hold the same index. The growth was measured; no heap was filled.

**Cause.** A coordinator caches each run's status and indexes every stored file.

**Fix.** The growth remains. A coordinator refuses new runs once an estimate of it exceeds half of its heap, and names the remedies. Runs that were accepted earlier still finish.
The estimate divides the 1.4 KB into 900 bytes per run and 500 per file. The first 30 runs of 128 shards took 1.4 KB per file, but that includes the growing commit log.

**Test.** `HistoryHeapTest`, which checks the rule but fills no heap.

**Cost.** A cluster beyond that limit must delete runs or raise the heap before it accepts another.
