# A miscalculated setup round was committed, and counted as verified

**Found by** running the simulation tests, which use `verify = "sampled"`, with the default standbys instead.

**Symptom.** A wrong term in a setup round, which chooses seeds, samples, selections and censuses, gave a wrong tick 0 with
`verify = "standby"` and with `"all"`. `verified_tick` covered it.

**Cause.** Only primaries computed the terms. The wrong threshold entered the globals, which the standbys took as an input.
[Jars](../jar-replay.md#setup-rounds) already repeated the rounds.

**Fix.** Every run with a second execution repeats them. A release carries each round's globals once instead of once per shard,
and `SetupRepeater` computes at most 32 MiB of terms at a time, since built-in models compute them in the worker's heap. The
merging of terms and counters still happens once; it is a few additions per shard.

Two of 200 seeds then found an older mistake: a flipped tick number made the executor return no term, and hashing that threw
an exception instead of checking the state.

**Test.** `MiscalculationTest.commitsNoTickAfterMiscalculatedSetupTerm` and `keepsSelectionsUnderRandomFaults`.

**Cost.** Each term is computed three times, and the log records of such ticks contain the rounds.
