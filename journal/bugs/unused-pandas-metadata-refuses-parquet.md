# Unused metadata of pandas made a file unreadable

**Found by** the independent test of the importer's fixes, by a model.

**Symptom.** A partitioned frame with a named range index was refused, and so was one with NaN in its `attrs`.

**Cause.** The fix of [range indexes](parquet-range-index-misread.md) checked the index when the file was opened, and parsed
Python's JSON strictly.

**Fix.** A missing index is an error only if the id columns would have to be guessed. NaN is accepted.

**Test.** `ParquetImportTest.ignoresUnusedMetadataOfPandas`.

**Cost.** None.
