# Several snapshots in one update could exceed the size of a command

**Found by** a review of the commit log, by a model.

**Symptom.** Four snapshots with frontiers of 4 MiB were proposed in one update. The commit log rejects such a command, and the
run would repeat it without end.

**Cause.** `Snapshotter` registered all finished snapshots at once, and `hasLargeSnapshot` looked only at the globals of each, not
at their sum or at the 2 MB of destinations of 4,096 shards.

**Fix.** `hasLargeSnapshot` sums the estimated frontiers, and a further snapshot waits for the next update.

**Test.** `SnapshotterTest.registersLargeSnapshotsInSeparateUpdates`.

**Cost.** One more update per large snapshot.
