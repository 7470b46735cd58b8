# Sources in a pandas index reversed all edges

**Found by** the independent test of the clients, by a model.

**Symptom.** `set_index("infector").to_parquet()` with `--directed` gave edges from infectee to infector.

**Cause.** pandas shows the index first and stores it last, and the two remaining columns were taken in stored order.

**Fix.** Among the remaining columns, those of the index come first. Positions in options still count stored columns, so that
existing commands keep their meaning.

**Test.** `ParquetImportTest.takesIndexOfPandasAsTheFirstColumn`.

**Cost.** None.
