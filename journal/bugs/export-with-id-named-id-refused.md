# The export of a person with the text id `id` could not be imported

**Found by** a review of the clients, by a model.

**Symptom.** The command that `graph export` prints was refused: the first line of `people.csv` "could be a header or data".

**Cause.** A name that also occurs as an id makes a header ambiguous, and `--header` applies only to edges.

**Fix.** With `--escaped-formulas`, a first line that starts with the name in `--id-column` is the header. A row that equals its
whole header, such as `id` without attributes, is still refused with a remedy, since concatenated exports look the same.

**Test.** `AmbiguousImportTest.importsExportedPersonWhoseIdIsTheColumnName`.

**Cost.** None.
