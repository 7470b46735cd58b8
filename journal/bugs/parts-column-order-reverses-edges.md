# A part with reordered columns had its edges reversed

**Found by** the independent test of the importer, by a model.

**Symptom.** With the headers `infector,infectee` and `infectee,infector`, the second part's edges pointed backwards.

**Cause.** The names were compared as sets, and each part's columns were then resolved on their own, by position.

**Fix.** The columns are resolved once, in the first part, and found by name in the others. Reordered parts with repeated names
are refused.

**Test.** `PartsImportTest.matchesColumnsByName`.

**Cost.** None.
