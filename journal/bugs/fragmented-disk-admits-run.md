# A run with few large shards was admitted, and then paused for disk

**Found by** the independent test of the core, by a model.

**Symptom.** A run of high priority paused before its first tick for 53 s, instead of pre-empting another.

**Cause.** Admission added up the unreserved disk space of all machines, but placement cannot split a replica. This explains the pause; that run was not recorded.

**Fix.** Admission also counts how many whole replicas of the smallest shard fit on each machine.

**Test.** `AdmissionTest.runWaitsIfTheUnreservedDiskSufficesOnlyInTotal`.

**Cost.** None. With shards of very unequal sizes the count is still too high.
