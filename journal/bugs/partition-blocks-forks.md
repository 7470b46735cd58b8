# A worker that reached no other worker stopped forks

**Found by** the independent test of recovery, by a model.

**Symptom.** A worker with the graph files, but without the parent's snapshot, reached only the coordinators. A fork never executed its
first tick, and its `reason` named a healthy worker.

**Cause.** The worker became a primary and waited without limit for the snapshot. No worker is isolated for broken links while
a primary is rebuilding, and this rebuilding needed those links.

**Fix.** A source that has answered none of 40 probes, about 10 s, is unreachable. If that holds for all holders of an input that a
shard's source needs, the worker reports it as its executor error. It is then avoided, and the rule of
[the read-only disk](read-only-disk-blocks-forks.md) gives the shard to another worker. With no primary left rebuilding, the rule for broken links
applies again.

A timeout on the whole fetch was rejected, since a heavy shard takes minutes and may wait behind six others. So was isolating workers during
a fetch, whose traffic delays the answers by which broken links are recognized. Any chunk resets the count, so a slow link never
reaches it.

**Test.** `FailedDiskTest.startsForkBesideWorkerThatReachesNoOther`.

**Cost.** The fork starts at least 10 s late. If no worker reaches a holder, each is tried in turn, and the `reason` names the holders.
