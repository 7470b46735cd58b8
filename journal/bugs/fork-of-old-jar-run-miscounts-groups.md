# A fork of a stored jar had negative counts

**Found by** the independent test of the upgrades, by a model.

**Symptom.** A gauge that was grouped by a function under an attribute's name had negative numbers of people after the fork tick.

**Cause.** The parent's totals were [grouped by the attribute](group-column-function-ignored.md), and the fork added
differences that were grouped by the function.

**Fix.** The fork is refused. Keeping the old grouping would have continued a wrong table, and spoiled the tables that a fork
adds.

**Test.** `ModelFunctionTest.refusesForkOfStoredRunThatIgnoredAGroupFunction`.

**Cost.** The parent must be submitted again, even if its function only read the attribute.
