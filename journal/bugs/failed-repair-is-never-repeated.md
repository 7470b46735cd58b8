# Two failures ended the repair of a run for good

**Found by** the work on [lost blobs](../lost-blobs.md), and a review of the stored data, by a model.

**Symptom.** If the repair of lost output parts failed twice, even for a passing cause, `results` failed from then on. A completed run whose
recovery failed twice got a failure, so none of its outputs was recomputed later. A pending export postponed the repair without limit.

**Cause.** The failed recomputation was kept to prevent endless attempts. A failed recovery failed its target, although a completed run
needs one only for its final snapshot. A repair waited for every other recomputation of its run.

**Fix.** `FailedRecomputations` deletes a failed repair after a minute, and doubles that time with each failure, up to a day. From format
version 4, an ended run whose rows are all stored retires without a failure, and an export recomputes its state. A repair waits for
an export only if that is of the fork's tick, from which it must start.

A cancelled run with unsealed rows still gets the failure, and [its rows are recomputed](k8-cancelled-run-loses-unsealed-rows.md).

**Test.** `StoredDataTest.repeatsFailedRepairOfOutputsAtGrowingIntervals` and `repairsOutputsBesideAPendingExport`;
`ClusterStateMachineTest.failedRecoveryRetiresCompletedTarget`.

**Cost.** A repair that can never succeed is attempted about ten times on the first day and then daily. A new leader starts again at a minute.
