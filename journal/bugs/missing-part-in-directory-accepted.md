# A missing part went unnoticed in a directory or a pattern

**Found by** the independent test of the clients, by a model.

**Symptom.** `edges.0` and `edges.2` imported with exit status 0, unless they were given by their prefix.

**Cause.** Only the expansion of a prefix checked the numbers.

**Fix.** Every expansion checks the files named `NAME.NUMBER`. Names such as `part-00002` are not checked, because Spark omits
empty partitions.

**Test.** `PartsImportTest.rejectsGapInPartNumbers`.

**Cost.** None.
