# A partition of a Delta Lake table was imported with its deleted rows

**Found by** the independent test of the importer, by a model.

**Symptom.** `table/year=2020` and `table/*.parquet` were accepted, although `table` is refused.

**Cause.** Only a directory that was being expanded was searched for `_delta_log`.

**Fix.** The search goes up through partition directories, from each directory and each Parquet file.

**Test.** `ParquetImportTest.rejectsPartOfDeltaTable`.

**Cost.** None.
