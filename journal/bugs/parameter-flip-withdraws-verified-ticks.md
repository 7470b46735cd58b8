# A bit flip in one worker's parameters failed the run and withdrew verified ticks

**Found by** the independent test of the core, by a model.

**Symptom.** One bit of a built-in model's parameter was flipped on one of three workers. A standby found the difference, but the run then failed, and
the 139 verified ticks since the shard's checkpoint became suspect.

**Cause.** A standby's difference counts as corruption, after which workers kept their programs to spare a jar its JVMs. The damaged model thus rebuilt its shards,
and failed twice to reproduce a committed tick. That one worker's report marked the tick, although two machines had agreed on it.

**Fix.** A built-in model with standbys or `verify = "all"` is loaded again after every discard. A fault in a tick that two machines have executed counts as
corruption too, and two recomputations that differ from such a tick fail only what needs them. `VerifiedTicks` knows such ticks from `verified_tick`
and, after a gap, from [recorded ranges](fork-of-unverified-parent-withdraws-agreed-ticks.md).

Retrying before any committed tick is marked was rejected: the next replay may start from a later checkpoint, and a wrong tick would be forgotten.
A jar keeps its rule, since a third result may show that it is irreproducible.

**Test.** `DamagedProgramTest`, and `VerifiedTickTest.findsTicksOfTwoMachinesAfterAGap`.

**Cost.** Each discard loads the model again. A CPU that errs in 21 attempts in a row still fails the run, but its ticks stay readable. A tick that was executed once
can still be marked by one worker.
