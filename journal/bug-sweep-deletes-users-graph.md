# `--delete-runs` deleted a user's graph

**Found by** the independent test of the clients, by a model.

**Symptom**. A graph with one shard that a user had uploaded was gone after a sweep of the same network with four shards.

**Cause**. The sweep's merged copy has the same id, and any id but the input's was taken for the sweep's own.

**Fix**. The sweep records in `runs/` that it added the graph, and deletes it only then. A user's upload of the same graph
between the sweep's upload and its deletion still cannot be told from none, because the cluster records no owner.

**Test**. `SweepCommandTest.forksAtTheThresholdWithEqualResultsOnACluster`.

**Cost**. If several sweeps share a copy, it can stay until `graph delete`.
