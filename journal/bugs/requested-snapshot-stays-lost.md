# A lost snapshot of `snapshot_ticks` was not restored

**Found by** the list of the documents' promises, by a model.

**Symptom.** After a crash during its write, or the loss of its copies, a requested snapshot was absent until a fork or an export needed it.
That request then waited, or failed if a release had corrected a rule meanwhile.

**Cause.** Snapshots were recomputed only on demand.

**Fix.** Once a reproducible run is retired, the leader recomputes its missing `snapshot_ticks`, the earliest first. It does not do so
beside the live run, which may need the memory, and whose coordinator may still be writing the snapshot.

A jar with `verify = "sampled"` no longer counts as reproducible, since nothing has shown that it is. Its final snapshot is not evicted, its
replicas are not discarded for another run, and the drain of an unreachable worker waits for its lost snapshots. That drain also ignored a snapshot
of any irreproducible run if a reproducible one had equal files.

The final snapshots of other runs are still evicted when disks run short, because the alternative is a cluster that
[pauses for good](../lost-blobs.md#eviction). A scenario keeps its final snapshot by listing its last tick.

**Test.** `StoredDataTest.restoresRequestedSnapshotThatACrashInterrupts` and `restoresRequestedSnapshotWithoutCopies`;
`ClusterStateMachineTest.reliesOnRecomputingAJarOnlyIfItsTicksWereReplayed`.

**Cost.** One recomputation per lost snapshot, also after a cancellation. Runs of sampled jars free no disk for others.
