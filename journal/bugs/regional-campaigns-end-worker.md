# Vaccination capacities by region and age ended a worker

**Found by** an independent test, by a model (`regional-campaigns-end-worker`).

**Symptom** 306 vaccinations with `doses_per_day` on 256 shards ended a worker with a heap of 2 GiB.

**Cause** [The bound on a setup round](census-exhausts-worker-heap.md) relies on the plan's estimate of a term, which omitted the
selections. Their 2.5 MB per shard counted as 0, so the worker cached every shard's term, and the answer to every repeated request.

**Fix** The estimate includes them. Terms are large if they exceed 16 MiB over all shards; 64 KiB for each allowed 256 MiB at 4,096
shards, for each of eight remembered rounds. A worker drops the results of earlier rounds, and a local run merges terms as they
arrive. The script's run completes.

**Test** `SetupTermSizeTest`, and `JobsTest.repeatsRequestPerShardOnlyIfAllTermsFitTogether`.

**Cost** Each selection still sends 8 KiB per class and worker in every tick.
