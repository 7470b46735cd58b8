# A threshold by group ended every coordinator

**Found by** the independent test of the engine, by a model.

**Symptom.** A threshold with a window of 1,000 ticks on 300,000 areas exhausted the heap of all four coordinators in turn, and
again after a restart.

**Cause.** `GroupTable` allocated a row of the window plus five words for each group, without a limit.

**Fix.** The tables of a run may have 15,728,640 words, checked before each row is allocated, also when a fork lengthens the
window. Beyond that the run fails and names the limit. A word takes at least a byte of a commit, so no run that committed before
exceeds it. A check at submission was rejected: the number of groups is known only from the data, and stored runs bypass it. Not
done: failing a run whose coordinators keep dying. A coordinator cannot tell that from an operator who keeps killing it, which
must never fail a run.

**Test.** `HeapLimitTest.failsRunsWhoseThresholdsByGroupAreTooLarge`.

**Cost.** Such a scenario fails at tick 0 instead of being refused. `reference` still computes it.
