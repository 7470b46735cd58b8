# `cluster bootstrap` started a new history beside exchanged data directories

**Found by** the independent test of the operator's tools, by a model.

**Symptom.** Two coordinators were started with each other's directories. Both advised `cluster bootstrap`, which created an empty log, and a confirmed graph was gone from the API.

**Cause.** `LocalMembers` skipped the members of other process names, so both reported that they had no log.

**Fix.** A status lists such members. `bootstrap` then changes nothing and names the coordinator and the directory's owner, and the coordinators log that instead of the advice. It also refuses a
coordinator that has a witness but no log. Refusing to start was rejected: one coordinator with a wrong directory can still join the others, and the foreign log is never deleted.

**Test.** `LostDiskTest.bootstrapRefusesExchangedDirectories` and `bootstrapRefusesAVoterThatHasSeenCommits`.

**Cost.** None.
