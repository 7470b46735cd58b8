# A miscalculation is committed under the default `verify` (open)

**Found by** the earlier work on [state checksums](state-checksums.md), which documented it.

**Symptom.** With `verify = "sampled"`, the default of built-in models, a tick that a CPU miscalculates is committed and served.
It is found only if an audit, a takeover or a migration replays it.

**Cause.** Checksums protect stored state. A wrong computation stores its wrong result with a matching checksum.

**Fix.** None. Only a second execution before the commit can find it, which `verify = "all"` does for twice the CPU time and
memory. No attempt was made to make that the default; heavy shards would then need memory for a standby to run at all.

**Test.** `MiscalculationTest.commitsNoMiscalculatedTick`, expected to fail.

**Cost.** None.
