# One code became the labels `1` and `1.0`

**Found by** the independent test of the clients, by a model.

**Symptom.** pandas stores a column with a missing value as floating point, so one part had `1` and another `1.0`. They were two
layers.

**Cause.** Each part was converted to text on its own, and the check for similar labels did not know numbers.

**Fix.** `1.0` is similar to `1`: refused by default, and one label with `--similar-labels merge`. Merging unasked was rejected,
because `250` and `250.0` are different diagnosis codes.

**Test.** `PartsImportTest.rejectsTwoSpellingsOfANumericLabel`.

**Cost.** Such codes need `--similar-labels keep`.
