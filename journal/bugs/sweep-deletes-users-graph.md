# `--delete-runs` deleted a user's graph

**Found by** the independent test of the clients, by a model.

**Symptom.** A graph with one shard that a user had uploaded was gone after a sweep of the same network with four shards.

**Cause.** The sweep's merged copy has the same id, and any id but the input's was taken for the sweep's own.

**Fix.** The sweep records in `runs/` that it added the graph, and at which sequence of the commit log. It deletes the graph only
if no registration has followed; a repeated one advances the graph's fence. The first fix recorded only the addition, and still
deleted a graph that a user uploaded later.

**Test.** `SweepCommandTest.forksAtTheThresholdWithEqualResultsOnACluster`.

**Cost.** If several sweeps share a copy, or 4,096 later fences have displaced its own, it stays until `graph delete`.
