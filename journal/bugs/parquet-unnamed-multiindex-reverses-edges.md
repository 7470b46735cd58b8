# Unnamed index levels reversed all edges

**Found by** the independent test of the importer's fixes, by a model.

**Symptom.** `adjacency.stack().to_frame("weight").to_parquet()` gave edges from level 1 to level 0.

**Cause.** The fix of [named indexes](parquet-index-reverses-edges.md) sorted `__index_level_0__` last, as row numbers, also
where it was an id.

**Fix.** Index columns keep their order. Row numbers are removed afterwards if columns remain.

**Test.** `ParquetImportTest.keepsOrderOfUnnamedIndexLevels`.

**Cost.** None.
