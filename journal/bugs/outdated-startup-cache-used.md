# Processes executed the previous build from the start-up cache

**Found by** the independent test of the operator's tools, by a model.

**Symptom**. After an archive was unpacked over an installation, a run completed with the previous build's model rule: I =
1,187 in tick 30 instead of 1,141.

**Cause**. The launcher compared the cache's modification time with that of one jar, and archives keep the build's times. The
JVM accepts a cache whose jars have changed.

**Fix**. `create-startup-cache` records checksums of the JDK's version, all jars and the cache in `NAME.aot.cksum`. The
launcher passes the cache only if all match. A cache without that file is ignored.

**Test**. `LauncherTest.usesStartupCacheOnlyWithUnchangedFiles`, which replaces the test of modification times.

**Cost**. A process with a cache reads it and all jars once before it starts.
