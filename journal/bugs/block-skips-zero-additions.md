# A block that skips additions of 0 failed a correct jar

**Found by** the independent test of the engine, by a model.

**Symptom** A `BlockProgram` that called `addToCounter` only if a row had an event failed as not deterministic.

**Cause** Early updates give a primary other blocks than a replay has. So different groups received an addition of 0, and were
encoded.

**Fix** That of [deferred-update-adds-zero](deferred-update-adds-zero.md).

**Test** `NetEffectsTest.ignoresBlocksThatSkipAdditionsOfZero`.

**Cost** None beyond that fix.
