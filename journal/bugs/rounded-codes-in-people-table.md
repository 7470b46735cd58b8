# Codes that a spreadsheet had rounded became an integer attribute

**Found by** the independent test of the clients, by a model.

**Symptom.** Census blocks saved as `3.60610E+14` were imported with exit status 0, so different blocks became one group.

**Cause.** Only ids were checked for abbreviations.

**Fix.** A column of whole numbers is refused if it has such a value of 12 or more digits with at least 5 given, and none of that
length in full. The codes `1E2` and `100` still are one number, since both are valid numbers; `--categorical` keeps them apart.

**Test.** `PeopleImportTest.refusesCodesThatASpreadsheetHasRounded`.

**Cost.** None.
