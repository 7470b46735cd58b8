# `--weight-scale` was ignored without a weight column

**Found by** the independent test of the importer, by a model.

**Symptom.** `--weight-scale 0.25` on `source,target,duration` gave a graph without weights, so every edge was a full contact.

**Cause.** The factor was applied only to weights that exist, and nothing checked that any did.

**Fix.** The import is refused and names `--weight-column`. Giving every edge the factor was rejected: the likelier mistake is a
forgotten `--weight-column duration`.

**Test.** `AmbiguousImportTest.rejectsWeightScaleWithoutWeights`.

**Cost.** None.
