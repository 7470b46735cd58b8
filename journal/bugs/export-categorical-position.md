# A position was taken for a column's name

**Found by** the independent test of the importer, by a model.

**Symptom.** With attributes named `1`, `2` and `3`, the `--categorical 2` that `graph export` printed retyped another attribute.
In a Parquet file with the columns `0`, `1`, `2`, `--source-column 1` selected the targets.

**Cause.** A name took precedence over a position, silently.

**Fix.** A number that is one column's name and another's position is refused. `name:2` and `position:2` say which is meant, and
`graph export` prints the latter where an attribute's name is a number.

**Test.** `AmbiguousImportTest.rejectsNumberThatIsBothANameAndAnotherPosition`, and `GraphExportCommandTest`.

**Cost.** Such options need the prefix.
