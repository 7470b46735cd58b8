# A lost history was not restored for the forks of a deleted run, or if 0.1.0 wrote it

**Found by** the earlier work on [lost blobs](../lost-blobs.md), which documented it.

**Symptom.** If every copy of a history blob was lost after the run that produced it was deleted, its forks could not read the
shared ticks, and a fork inside them failed. A blob of 0.1.0 was never restored.

**Cause.** Only the run that stored a blob recomputed it, and only the blob's SHA-256 could verify the result. A fork inside a
blob lacks its later ticks, and 0.1.0 also stored events in it.

**Fix.** A fork now recomputes a shared blob if its owner was deleted. If the SHA-256 differs, the log hashes of the run's snapshot at
the segment's last tick verify the ticks instead, as those of the frontier verify a recovery, and `ReplaceHistoryBlob` substitutes
a new blob. Executing the parent's scenario beyond the fork until the SHA-256 matches was rejected, since the blob's last tick is
unknown. A fork that awaits its snapshot starts no such recomputation, whose failure would fail it.

**Test.** `StoredHistoryTest.restoresHistoryThatAForkSharesWithItsDeletedParent`, with a fork at the end of a blob and inside one.

**Cost.** Each fork may start its own recomputation. A replaced blob of 0.1.0 has no events. [Some cases
remain](k8-lost-data-is-not-recomputed.md).

Forks first took over whenever the owner could not restore the blob. An existing test showed that they then repeated its failed attempts.
