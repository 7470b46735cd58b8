# A cancelled run loses its unsealed rows after two failed recoveries (open)

**Found by** the work on [lost blobs](lost-blobs.md).

**Symptom.** A cancelled run loses its replicas before its last rows are sealed, and its recovery fails twice. It then gets a failure, and
those rows are never recomputed, even if the cause was transient. Submitting the scenario again reproduces them.

**Cause.** A run with a failure does not recompute outputs.

**Fix.** None. [Retiring it without a failure](bug-failed-repair-is-never-repeated.md) was rejected: `results` would wait for the missing
rows, so a permanent cause would withhold the sealed ones too. A fix must serve those while the repair is repeated.

**Test.** `FailedRecoveryTest.cancelledRunRecomputesUnsealedRowsAfterTwoFailedRecoveries` is expected to fail.

**Cost.** None.
