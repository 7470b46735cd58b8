# A commented-out row of a series or of samples was used

**Found by** the independent test of the clients, by a model.

**Symptom.** Under the header `phase,tick,factor`, the line `# b,5,2` changed the factor.

**Cause.** The [importer's fix](comment-rows-imported-as-edges.md) had left these tables out, because stored runs parse them
again.

**Fix.** New runs and samples follow the importer's rule. Stored runs keep theirs.

**Test.** `InputTableTest.readsCommentedRowOnlyInStoredRun`.

**Cost.** A new fork of such a stored run must quote or remove the line.
