# A stored column `file_row_number` permuted the ids of a pandas range index

**Found by** the independent test of 0.3.0, by a model (`parquet-row-number-column-permutes-ids`).

**Symptom.** Each person had the attributes of another.

**Cause.** The index is computed from DuckDB's virtual column `file_row_number`, which a stored column of that name hides.

**Fix.** The query gives every stored column an alias, so no name is reserved. Refusing the name was rejected: DuckDB writes it
on request, and the file is not ambiguous.

**Test.** `ParquetImportTest.numbersRangeIndexByRowDespiteStoredRowNumbers`.

**Cost.** None.
