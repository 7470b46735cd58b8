# The time of SocioPatterns rows was read as an id

**Found by** the independent test of the clients, by a model.

**Symptom.** `--format sociopatterns` with the header `a,b,t` took `b` and `t` for the ids.

**Cause.** An id column without a recognized name defaults to its position in `time i j`, whatever its name.

**Fix.** A default column that is named as a time is refused.

**Test.** `AmbiguousImportTest.refusesSocioPatternsTimeAsId`.

**Cost.** None.
