# Without a standby, a miscalculated tick is committed (open)

**Found by** the simulation of the [default standbys](default-standbys.md).

**Symptom.** On one machine, without spare memory on a second, or after a standby's timeout, a faulty CPU's wrong tick of a
built-in model is committed. It lies beyond `verified_tick`, and a `verification` event precedes it.

**Cause.** Only a second execution reveals it, and the default waits for none that cannot be placed.

**Fix.** None. Waiting would stop runs that fit today, and is what `verify = "all"` does. A replay on the same machine [was
rejected](default-standbys.md#options).

**Test.** `MiscalculationTest.commitsNoMiscalculatedTickWithoutAStandby` is expected to fail.

**Cost.** None.
