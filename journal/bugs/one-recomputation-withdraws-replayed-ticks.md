# One miscalculation in a recomputation withdrew the right ticks of a jar

**Found by** a review of the default standbys, by a model.

**Symptom.** In the simulation, one wrong count during the export of a completed run with `verify = "replay"` made tick 0 suspect. The run and its relatives
then served no result, and no command removes the mark.

**Cause.** Such a recomputation got no second attempt, so that a rarely irreproducible jar could not pass by chance. One execution thus outvoted two.

**Fix.** It is repeated, like any other. If the second attempt reproduces the committed ticks, its result is used; if it differs too, the tick is suspect. A
`corruption` event of the run records the first difference. Log entries before format version 4 keep their effect.

The two causes give the same observations, so one of two errors has to be accepted. Keeping the ticks serves a result that three of four executions gave,
and never the differing one. Withdrawing them loses a right result through a fault that the cluster claims to tolerate.

A worker's replay of a committed tick in a run that has not ended, as in a takeover, still fails the run at its first difference. The guarantees promise that of every
replay of a jar, and it is how an irreproducible one is found before more of its ticks are committed.

**Test.** `SingleDifferenceTest.keepsTickThatOnlyOneRecomputationDoesNotReproduce` replaces a test that required the mark. `marksExactlyTheFirstWrongTick` and
`JarRecomputationTest.marksTickThatRecomputationsDoNotReproduce` require it after two differences. The simulation's checker no longer excuses such a mark.

**Cost.** An irreproducible jar takes one more recomputation to be marked. One that differs only rarely may get the event and no mark.
