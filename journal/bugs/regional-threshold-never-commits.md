# An oversized commit was retried forever

**Found by** the independent test of the engine, by a model.

**Symptom.** With 75,000 areas and a window of 336, the run stayed `RUNNING` at tick -1 without a reason, while the commit log
rejected a command of 25 MB 2,810 times.

**Cause.** Every commit has the tables of all groups, and a rejection for size looked like a transient failure.

**Fix.** `RunUpdateProposer` measures a commit whose globals are large, and fails the run with the size and the limit. The
measurement leaves room for a snapshot's blobs, since a snapshot's record has the same frontier. A commit also waits for the next
update if the current one has such a record: two frontiers of 8 MB would not fit together. Splitting an update was rejected,
because its callers take an idle proposer to mean that all their changes are applied.

**Test.** `HeapLimitTest.failsRunsWhoseThresholdsByGroupAreTooLarge`.

**Cost.** A commit with over 3.9 MB of globals is encoded twice. One within 16 KiB plus 128 bytes per shard of the limit now
fails.
