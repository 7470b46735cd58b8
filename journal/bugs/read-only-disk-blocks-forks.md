# One read-only disk stopped forks and exports

**Found by** the independent test of recovery, by a model.

**Symptom.** With the file system of one of four workers read-only, a fork never executed its first tick. A run that starts
without a snapshot was not affected.

**Cause.** There were two. `PrimaryRule` kept any available primary while a snapshot existed, and left avoided workers to
migration. A successor copies its primary, however, and this one had nothing to copy. And if the worker first had to fetch the snapshot,
the failed write of that fetch reached no status, so the worker was not even avoided.

**Fix.** An avoided primary that does not yet hold the shard's state is replaced at once, if a healthy worker can take the shard.
A worker reports a failed write of an input that it needs as a shard's source, until the fetch gets beyond that offset.

Replacing every avoided primary without an executor was rejected. One that holds the state can be relieved by a migration,
which keeps its progress if the suspicion was wrong. Reporting every failed write of the disk to all runs was rejected too: one
blob that does not fit would evacuate the small runs that do.

**Test.** `FailedDiskTest.startsForkBesideReadOnlyDisk`, with and without a local copy of the snapshot.

**Cost.** A worker that is drained or avoided during an import loses the progress of that import.
