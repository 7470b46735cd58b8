# A seed of an exposed person was no case in `rt`

**Found by** a reading of the code, by a model.

**Symptom** A seed that moved a person from `E` to `I` counted in `infections_X` but not in `rt.csv`.

**Cause** Its row in the transition list equalled that of the progression from `E` to `I`.

**Fix** The model emits `CaseDefinition.SEED_INFECTOR_ID` for exactly those rows. `rt` counts them, and `transitions` still
has -1.

**Test** `ForkPropertyTest.countsSeedOfExposedPersonAsCase`.

**Cost** One more pass over the transition list when it is written; not measured.
