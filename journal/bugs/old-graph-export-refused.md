# An earlier release's graph export was refused

**Found by** the independent test of the fixes, by a model.

**Symptom.** An exported id with a leading `%` could be "a comment or data".

**Cause.** [The refusal of commented-out rows](commented-row-with-text-ids.md) also applied to exports, which did not quote
that id.

**Fix.** It does not apply with `--escaped-formulas`, which the printed import command has.

**Test.** `AmbiguousImportTest.importsUnquotedIdWithPercentSignFromAnEarlierExport`.

**Cost.** None.
