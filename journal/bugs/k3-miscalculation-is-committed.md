# A miscalculation was committed under the default `verify`

**Found by** the earlier work on [state checksums](../state-checksums.md), which documented it.

**Symptom.** With `verify = "sampled"`, then the default of built-in models, a tick that a CPU miscalculated was committed and served.
It was found only if an audit, a takeover or a migration replayed it.

**Cause.** Checksums protect stored state. A wrong computation stores its wrong result with a matching checksum.

**Fix.** The new default, `verify = "standby"`, has a second machine execute each tick before its commit, wherever a standby fits
into spare memory; see [the design](../default-standbys.md). A tick without a standby is still executed once, and
`verified_tick` and an event say so.

**Test.** `MiscalculationTest.commitsNoMiscalculatedTick`, the two sweeps of that class, and `DefaultStandbyTest`.

**Cost.** Twice the CPU time, and the spare memory. The design has the measurements.
