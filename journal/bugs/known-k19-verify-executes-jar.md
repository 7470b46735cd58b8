# Commands executed a stranger's jar unasked

**Found by** the independent test of the untried leads, by a model.

**Symptom**. `verify DIR` executed the directory's jar with the reviewer's permissions. `results` and `export` did the same
for another user's run of 0.1.0 or 0.2.0.

**Cause**. Recomputation loaded any recorded jar, and old runs have no stored result schema.

**Fix**. `verify DIR` checks the hashes, and exits with 2 unless it has `--execute-jar`. For old runs, the coordinator
derives the schema in the child JVM that validates submissions, so existing scripts keep working; `--execute-jar` is for a
jar that can be configured only on the client. `verify RUN` still executes the run's jar, which is its purpose.

**Test**. `VerifyCommandTest.executesOnlyTheRecordedJar`, and `ClusterClientTest.doesNotDownloadJarForSchemaOfOldRun`.

**Cost**. Each download of an old jar's run starts a JVM on a coordinator.
