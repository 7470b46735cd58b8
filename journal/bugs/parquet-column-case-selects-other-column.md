# `--weight-column duration` selected the Parquet column `Duration`

**Found by** the independent test of 0.3.0, by a model (`parquet-column-case-selects-other-column`).

**Symptom.** A file with both columns gave the weights of `Duration`. A people table with `Age` and `age` was accepted. Among text
parts that listed the two names in different orders, a later part gave the other column. A stored `Layer` hid the partition
`layer=home`, and `type` hid Gephi's `Type`, which a part without a header did not check either.

**Cause.** The names came from DuckDB, which ignores letter case and appends `_1` to the second. Parts were matched by their
names in lower case.

**Fix.** The names come from the file's schema. Among parts, names that differ only in letter case must match exactly. Such a
partition is a column of its own, unless its directory is above all given paths. Every column `type` of every part is checked.

**Test.** `ParquetImportTest.keepsNamesThatDifferOnlyInLetterCase`, and in `PartsImportTest`, `matchesNamesThatDifferOnlyInLetterCaseExactly`,
`keepsPartitionColumnThatDiffersFromAStoredOneInLetterCase` and `findsDirectedEdgeInAnyTypeColumnOfAnyPart`.

**Cost.** A people table that stores `County` inside partitions `county=...` is refused until one is renamed.
