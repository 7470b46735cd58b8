# The manifest listed a column that the Parquet file lacked

**Found by** the independent test of the clients, by a model.

**Symptom**. For the states `IS` and `Is`, the file had `Is_1` and the manifest `Is`.

**Cause**. The encoder renamed the columns of a counter table only in the file.

**Fix**. The manifest applies the same renaming to each Parquet entry. Renaming in `TableWriter` was rejected: Python's
`read_table` must give equal names for both formats.

**Test**. `ResultDirectoryTest.manifestHasTheColumnNamesOfEachFormat`.

**Cost**. `verify` reports the wrong name in manifests that were written before.
