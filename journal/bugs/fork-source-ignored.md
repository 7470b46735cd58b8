# A fork ignored a new source of bfs or sssp

**Found by** the independent test of the clients, by a model.

**Symptom.** The manifest named the new source, but the distances were those from the parent's.

**Cause.** The source acts only in tick 0, which a fork shares.

**Fix.** `ForkChecks.requireSourceId` refuses the change.

**Test.** `GraphAlgorithmTest.refusesForkWhoseOverrideCannotTakeEffect`.

**Cost.** None.
