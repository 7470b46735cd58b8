# A sweep on a graph with many labels exhausted a coordinator's heap

**Found by** the independent test of the importer, by a model.

**Symptom**. With a manifest of 14 MB and a heap of 2 GiB, 48 replicates ended the coordinator.

**Cause**. Each of up to 32 concurrent submissions parsed the manifest several times, and each of the client's threads
downloaded it.

**Fix**. `ManifestBudget` admits validations by the size of their manifests: one large one at a time, beside small ones. The
client downloads a manifest once.

**Test**. `ManifestBudgetTest`.

**Cost**. Submissions on such a graph are validated one after another.
