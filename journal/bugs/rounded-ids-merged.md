# Ids rounded to six digits merged people

**Found by** the independent test of the importer, by a model.

**Symptom.** 100 ids written with `%g`, such as `1.23452e+06`, became 11 vertices, with exit status 0.

**Cause.** `Numbers.parseExactInteger` suspected rounding only from 10^15, or from 10^11 with an upper-case exponent, so that R's
exact `1e+05` would pass.

**Fix.** An id whose exponent stands for its last digits is refused unless R would write it so: lower case, no trailing zero,
shorter than the full form, and below 10^11. That test alone was not enough: `%g` writes 100000001 to 100000049 all as `1e+08`,
which R also writes. So `IdPlausibility` refuses such ids above a million if no id of at least a million is written in full.
`1e+06` itself stays valid, because it ends R's ids 1..1000000; the ids 1000001 to 1000005 under `%g` cannot be told from that if
the file has no larger one.

**Test.** `AmbiguousImportTest.rejectsPossiblyRoundedId`, `rejectsAbbreviatedIdsWithoutAnyLongIdInFull`.

**Cost.** An exact id of R such as `2e+11` is refused.
