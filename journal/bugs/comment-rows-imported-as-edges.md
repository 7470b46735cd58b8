# Commented-out rows became edges

**Found by** the independent test of the clients, by a model.

**Symptom.** Under `time,source,target`, the rows `# 20,2,3` and `%40,4,5` were imported.

**Cause.** If the first column held no id, every line was data, so that a value such as `#1` could be read.

**Fix.** A line with the fields of a row is refused as ambiguous, and any other is a comment. If all rows start with `#`, they are
data as before. The first attempt skipped such lines below a column of numbers, and an existing test showed that this drops the
row of a note `#2`. The tables of a scenario [followed](commented-row-in-scenario-table.md).

**Test.** `AmbiguousImportTest.importsNoRowThatIsCommentedOut`.

**Cost.** A first field such as `#2` among other values must be quoted, as it now is in `EdgeListImportTest`.
