# An ignored column of people was not reported

**Found by** the independent test of the clients, by a model.

**Symptom.** An unnamed first column of labels was dropped without a note.

**Cause.** It is taken for the row names of R and pandas, and only the edge reader listed ignored columns.

**Fix.** The report lists each ignored column of the people, and `--attributes` imports it. Importing it unasked would change the
content of graphs whose row names are labels.

**Test.** `AmbiguousImportTest.reportsIgnoredColumnsOfPeople`.

**Cost.** None.
