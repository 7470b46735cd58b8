# A fork recounted the cases of shared ticks

**Found by** the independent test of the leads from reading the code, by a model.

**Symptom** After a fork added a relapse from `R`, `rt.csv` had 1,020 cases in tick 0 instead of 20.

**Cause** One definition, the union over all stages, classified the rows of all ticks.

**Fix** A new run declares only its own definition, and `ReproductionTable` applies to each tick that of the scenario which
emitted it. A refusal was rejected, since an exact one would have covered ordinary forks with later seeds.

**Test** `ForkPropertyTest.countsCasesOfSharedTicksAsParentDoes`.

**Cost** The `rt` of an affected stored fork changes when it is downloaded again, and `verify` rejects the earlier file.
