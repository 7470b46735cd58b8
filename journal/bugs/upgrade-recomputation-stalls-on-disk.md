# After an upgrade, a run could not be recomputed on the disk that had held it

**Found by** the check `upgrade-recomputation-stalls-on-disk`, before the release: two runs of 120 MB on a disk of 420 MB.

**Cause.** The snapshot of the first run's recovery counted as requested, so nothing evicted it, even after that run had completed. Its final
snapshot was also retained for ten minutes, like one that a client is about to download.

**Fix.** A recovery's snapshot becomes automatic when its run next commits or retires, and a recovery retains no other snapshot.

**Rejected.** Storing it as automatic at once lets disk pressure evict it before the replicas are restored, and the recovery would repeat without end.

**Test.** `UpgradeTest.recomputesTheCommittedTickAndContinues`.
