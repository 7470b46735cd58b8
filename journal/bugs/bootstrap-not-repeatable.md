# A failed `cluster bootstrap` could not be repeated

**Found by** the independent test of the operator's tools, by a model.

**Symptom.** The first log write failed on one of two voters, whose disk was full. After space was freed, `cluster bootstrap` printed "The cluster already has a commit log" and
exited with 0, but the API answered 503 for good.

**Cause.** The failed member was deleted, and the other voter's log named it as a voter. Any log stopped `bootstrap`, even one with only that configuration.

**Fix.** If the logs are too few for a quorum, and none has a command, a snapshot, a corrupt entry or a witness, `bootstrap` replaces them. Each voter checks that again after it has stopped its
member, so a command that was committed meanwhile stays on a majority.

**Test.** `SupervisionTest.bootstrapReplacesUnusedLogsThatAreTooFewForAQuorum`.

**Cost.** None.
