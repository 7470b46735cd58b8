# A replicate without events peaked in tick 0

**Found by** the independent test of the dashboard, by a model.

**Symptom**. The mean peak of deaths preceded the first death, and lower transmission appeared to bring it 12 days forward.

**Cause**. The first maximum of a counter that is always 0 is at tick 0, and was averaged with real peaks.

**Fix**. Such a replicate has no `peak_tick`. Statistics use the other replicates, and differences the pairs in which both
runs have one. The report gives their number; without any, the fields are empty.

**Test**. `CounterSamplesTest.omitsReplicatesWithoutEventFromPeakTick`.

**Cost**. None.
