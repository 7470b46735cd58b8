# The frontiers of a run's snapshots ended the coordinator at every start

**Found by** a design review, with the script `snapshot-frontiers-end-coordinator`.

**Symptom.** A threshold by 10,000 areas with a long window, and 299 `snapshot_ticks`, let the state grow to 634 MB against its limit of 384 MiB.
A coordinator with a heap of 2 GiB exited with `OutOfMemoryError`, also after each restart.

**Cause.** Every size limit of the commit log used an estimate of 80 bytes per shard and snapshot. It omitted each snapshot's frontier, and also the
committed frontier, the texts of events, the layout, discards, stored segments, `snapshot_ticks` and the ancestors' shard sizes.

**Fix.** `EncodedSizes` counts every component. Frontiers and blob lists [leave the commit log](../commit-log-references.md), so the run completes.

**Test.** `EncodedSizesTest` enlarges each component in turn, and compares the estimate with the encoded size. 17 of its 21 cases failed before.
`ResidencyTest` and `StoredManifestTest` cover the manifests.
