# A Hudi table, or a part in two formats, repeated edges

**Found by** a review of the importer, by a model.

**Symptom.** A directory with `part-0.csv` and `part-0.parquet`, or with all of Hudi's versions of a file, was imported whole.

**Cause.** Only backups, compressed copies and Delta Lake were recognized.

**Fix.** Both are refused.

**Test.** `PartsImportTest.rejectsCopyOfAPart`, `ParquetImportTest.rejectsHudiTable`.

**Cost.** None.
