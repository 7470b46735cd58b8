# The upload that repaired a graph was confirmed without copies

**Found by** the independent test of client histories, by a model.

**Symptom:** with all workers down, `graph upload` of a registered graph whose files were lost exited with 0.

**Cause:** the replication was part of the command's creation, which is skipped for a registered graph. By the code, a pause of
over an hour between replication and registration also confirmed a graph whose files had expired.

**Fix:** `POST /graphs` has the workers confirm the files after the graph is registered, in both cases. `run` and `sweep` do not
register a graph again of which nothing is missing, so they still queue runs while workers are down.

**Test:** `StoredDataRoutesTest.doesNotConfirmRegisteredGraphWithoutCopies`.

**Cost:** a first registration has each copy confirmed twice.
