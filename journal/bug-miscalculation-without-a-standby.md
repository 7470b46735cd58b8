# Without a standby, a miscalculated tick is committed (open)

**Found by** the simulation of the [default standbys](default-standbys.md).

**Symptom.** On one machine, without spare memory on a second, or after a standby's timeout, a faulty CPU's wrong tick of a
built-in model is committed. It lies beyond `verified_tick`, and a `verification` event precedes it.

**Cause.** Only a second execution reveals it, and the default waits for none that cannot be placed.

**Fix.** None in the product. Waiting would stop runs that fit today, and is what `verify = "all"` does.

A replay on the same worker, [rejected at first](default-standbys.md#options), was then tried. Three conditions change from `replaysAll` to `replaysAll || prefersStandbys`: the
second program in `RunInputs`, and the commit rule and `localReplayShards` in `RunCoordinator`. In the simulation it works: the test below passes, as do `DefaultStandbyTest`
and 40 seeds each of the modes `standby` and `miscalculation`. So a fix for transient errors is possible.

It was not merged, for lack of time to test it on real processes. It would double the CPU time of every default run on one machine, rebuild the primaries every few seconds where no memory is
spare, and make every commit wait for a second execution, without the standbys' timeout. None of that was measured. It also leaves out `run` without a cluster, and no replay on one CPU can reveal an
error that recurs in both executions.

**Test.** `MiscalculationTest.commitsNoMiscalculatedTickWithoutAStandby` is expected to fail.

**Cost.** None.
