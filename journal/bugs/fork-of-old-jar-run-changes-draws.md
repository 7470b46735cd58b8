# An unchanged fork of a stored jar drew other values

**Found by** the independent test of the upgrades, by a model.

**Symptom.** A jar with a `RandomStream` of its own key had other counters after the fork tick.

**Cause.** [The fix of derived streams](derived-stream-key-ignored.md) tested the version of the fork.

**Fix.** It tests the version since which the lineage has had this jar. With the version of tick 0, a new jar would have inherited
the error.

**Test.** `ModelFunctionTest.forkOfStoredRunKeepsItsDrawsOfDerivedStream`.

**Cost.** Such a fork differs from the reference engine, as its parent does.
