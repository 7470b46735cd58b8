# A deferred update that adds 0 failed a correct jar

**Found by** the independent test of the engine, by a model.

**Symptom** A jar with a correct `deferTriggerWakes` declaration failed as not deterministic, with suspect ticks.

**Cause** The output listed every group that had an addition, in the order of the calls, and a log position hashes those bytes.
After a restore no update is deferred, so the replay made more additions of 0. `addToGroup` had the same fault in the
contributions.

**Fix** A tick encodes its net effect: only groups with a delta other than 0, ordered by key. Ignoring additions of 0 would not
have sufficed, because subtracting 1 and adding it again is as natural. Runs up to scenario version 3 keep the old encoding, or
their logs would no longer replay.

**Test** `NetEffectsTest`, with additions of 0, additions that cancel, and group additions. `ReleaseScenariosTest` still matches
the stored bytes.

**Cost** Log positions of new runs differ from those of stored ones; digests and tables do not. A stored run of such a jar can
still fail, and must be submitted again.
