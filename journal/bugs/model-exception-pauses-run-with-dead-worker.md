# A model exception paused its run while one of three workers was down

**Found by** the independent test of the fixes to the core, by a model.

**Symptom.** With one of three workers killed, a scenario that throws in tick 0 did not fail. Its run stayed paused for "disk space", beside empty disks.

**Cause.** A regression of the fix for [a machine that throws](throwing-worker-fails-run.md). The second attempt avoided the machine of the exception whenever
the run had three replicas, whether or not the other two machines were alive. An avoided worker gets no new replica, so one machine remained for two required copies.

**Fix.** When a shortage has lasted long enough to pause the run, `PlacementDriver` ends the avoidance instead, until the next attempt or coordinator, and the stall delay
starts again. A shorter shortage keeps the avoidance, so that a brief outage does not return the tick to a faulty machine.

**Test.** `MiscalculatingWorkerTest.failsRunWhoseModelThrowsWhileAWorkerIsDown` times out without the fix. Its first version threw after tick 20, and passed without the fix.
A suspected pause of a valid run, after a crash beside a machine that stays avoided, was not reproduced: `usesMachineThatHasThrownTwiceAfterAnotherCrashes` also passes without the fix.

**Cost.** The run waits for the stall delay of 1 s. If a faulty machine keeps throwing while another is down, a valid run fails instead of pausing, as it does on two machines.
