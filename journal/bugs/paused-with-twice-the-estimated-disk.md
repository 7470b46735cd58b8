# A run was paused on disks with 1.9 times its estimate

**Found by** the independent test of sharing, by a model.

**Symptom.** A run with an estimate of 363 MB stayed paused at tick -1 on 692 MB of empty disks.

**Cause.** Placement demanded the size limit of every log, up to four times the state, whatever the traffic. `estimate` and
admission used the expected traffic.

**Fix.** Placement takes its sizes from `DiskEstimate.estimateReplicaBytes`, which stays within the estimate, apart from a minimum
of 1 MiB per log. [Another fix](two-copies-would-fit.md) covers a run whose estimate exceeds the disks.

**Test.** `DiskEstimateTest.placementDemandsNoMoreThanTheEstimate`.

**Cost.** A run with far more traffic than expected can start on disks where its logs stay short, and then checkpoints more often.
