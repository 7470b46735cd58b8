# A replaced payload failed a correct jar

**Found by** the independent test of the engine, by a model.

**Symptom** A jar whose deferred updates called `startBroadcast` twice, the second time with the current payload, failed as not
deterministic, with suspect ticks.

**Cause** Two different payloads in one tick counted as a new payload, even if the last one equalled the stored one. A replay,
which defers nothing in its first tick, then sent a start that the primary had not.

**Fix** From scenario version 4, only the last payload is compared with the stored one.

**Test** `NetEffectsTest.ignoresReplacedPayloads`. Its first version passed without the fix, because the signals woke every vertex
and nothing was deferred. `RepeatingSignalTest` now executes its models as stored runs, and keeps its checksum.

**Cost** One more pass over the calls of a tick in which a payload was replaced.
