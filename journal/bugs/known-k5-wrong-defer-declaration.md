# A wrong deferral served wrong ticks

**Found by** the independent test of the engine, by a model.

**Symptom** A jar that deferred updates with an effect served 17 ticks that differ from the reference engine's.

**Cause** Both executions skipped the same updates.

**Fix** A replay of a jar skips none, from scenario version 4.

**Test** `CrossCheckTest.revealsWrongDeferral`.

**Cost** With the default `verify = "replay"`, a jar gains from deferrals only in its first execution, and commits wait for the
second.
