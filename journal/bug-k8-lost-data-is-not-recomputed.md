# Some lost data is never recomputed (open)

**Found by** the earlier work on [lost blobs](lost-blobs.md), which documented it.

**Symptom.** Tests show [a lost snapshot after a corrected rule](bug-k8-snapshot-lost-before-rule-correction.md) and
[a cancelled run's unsealed rows](bug-k8-cancelled-run-loses-unsealed-rows.md). Reported, but not reproduced: the results of an old jar are unreadable if its `configure` needs a
missing file. A lost history blob is not restored if its SHA-256 cannot be reproduced and the run has no snapshot at its last
tick, or if 0.1.0 wrote it across a fork's tick.

**Cause.** A recomputation needs the rules that produced the ticks, and a hash that verifies it.

**Fix.** [The history of a deleted parent, or of 0.1.0](bug-k8-deleted-parents-history.md), is now restored. So are
[requested snapshots](bug-requested-snapshot-stays-lost.md) and [other ended runs whose recovery failed](bug-failed-repair-is-never-repeated.md).
A schema that was never stored can come only from the jar, and a corrected rule is no longer in the code. Every coordinator and three workers hold a history blob.

**Test.** `StoredHistoryTest.failsForkInsideLostHistoryOfADeletedRun` checks that a fork without such a hash fails with the
reason.

**Cost.** None.
