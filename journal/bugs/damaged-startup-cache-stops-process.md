# A damaged start-up cache stopped a process for good

**Found by** the independent test of the operator's tools, by a model.

**Symptom**. With one overwritten block in the last 3% of `worker.aot`, the JVM exited with "Unable to use AOT cache" at
every start.

**Cause**. `-XX:+VerifySharedSpaces` falls back only for damage in some parts of the file.

**Fix**. The launcher [checks the whole file](outdated-startup-cache-used.md) before either JVM sees it.

**Test**. `LauncherTest.usesStartupCacheOnlyWithUnchangedFiles`.

**Cost**. None beyond that check.
