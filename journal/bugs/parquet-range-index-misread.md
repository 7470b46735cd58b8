# A pandas range index of ids was missed

**Found by** the independent test of the importer, by a model.

**Symptom.** After `set_index("source").to_parquet()` with consecutive ids, the column `duration` became the source.

**Cause.** pandas stores such an index only as start, stop and step in the file's metadata, which DuckDB ignores.

**Fix.** `ParquetFooter` reads the metadata, and a named range index becomes a column, as it would be with `index=True`. If its
length differs from the row count, the file is refused.

**Test.** `ParquetImportTest.readsNamedRangeIndexOfPandas`.

**Cost.** A named range index that holds no ids is now a column too: an attribute of people, or a further column among which the
ids must be named.
