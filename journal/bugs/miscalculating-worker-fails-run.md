# One machine that kept miscalculating failed a run that the others could finish

**Found by** a review of the standbys, by a model.

**Symptom.** One of three workers miscalculated every tick, or every few. No wrong tick was committed, but a built-in run failed after 21 discards, and
with `verify = "all"` sometimes after two.

**Cause.** A discard starts a new epoch, whose coordinator knew nothing of the earlier differences and used the same workers again.

**Fix.** Each discard stores the machines of its difference: the one that failed to reproduce a tick on which two had agreed, or else those of the standby and the primary.
`FaultyMachines` derives the rest from the discards. A machine that is the only party common to three differences within 100 ticks gets no executor of that run, as long
as the run has two others. The parties common to two differences are untrusted, and do not follow each other, so that a third machine decides.

Safety does not rest on the placement. `CommitRule` commits no tick that only an untrusted or excluded machine has executed, whatever its role, so a standby's timeout does not apply to it.
With `"all"`, a difference in an uncommitted tick of a built-in model is now corruption too, since two attempts identify nobody.

Rejected: excluding one of a pair on trial, which may leave the faulty one with too little memory for a standby; and treating the machine like a drained
one, which is still the last resort, so that a short outage of the others would use up the attempts.

The first version distrusted a machine only after three differences, and merely preferred a third machine as a pair's standby. In 80 simulated runs with barely enough memory, two
committed a wrong tick after two differences, and in one the pair kept following each other until the run failed.

**Test.** `MiscalculatingWorkerTest` and `FaultyMachinesTest`. In 160 further simulated runs on three to five machines, of which one erred in 1 of 1 to 40 executions, every run completed
with all ticks verified, after at most five discards. Of 160 with barely enough memory, some with a killed worker, 157 completed. One paused, since an untrusted primary's standby did not
fit. Two committed a wrong tick 0 outside `verified_tick`, before any difference. On real processes, a Java agent kept flipping sums on one of three workers from tick 200 on. The worker was named after three discards,
and all 1,000 ticks were verified and matched the reference engine.

**Cost.** A verdict lasts for the run, also after a repair of the machine; other runs and forks do not share it, but [recomputations now do](export-on-excluded-machine-fails-run.md). An excluded machine gets no new replicas, so a run on three
machines may keep two copies, and then pauses while another is down. A run pauses if an untrusted primary has no memory for a standby. A single difference changes nothing, so a missing
standby can still let a wrong tick through until the second. A failed memory check identifies no machine. Model exceptions and wrong signal totals were [handled later](throwing-worker-fails-run.md).
