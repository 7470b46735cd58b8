# Rounded codes were still accepted above 2^53 or beside a leading zero

**Found by** the independent test of the fixes of the clients, by a model.

**Symptom.** `3.60610E+16` became a float, and `3.60610E+14` beside `01001` a label.

**Cause.** [The first fix](rounded-codes-in-people-table.md) checked only columns that become integers.

**Fix.** It checks every column without text or a fraction. A column that `--categorical` names, and a layer, keep their text.

**Test.** `PeopleImportTest.refusesCodesThatASpreadsheetHasRounded`.

**Cost.** None.
