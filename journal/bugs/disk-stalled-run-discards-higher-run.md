# A run that could never start discarded a higher run's state without end

**Found by** the independent test of sharing, by a model.

**Symptom.** Beside a low-priority run that was paused because it exceeded the disks, a high-priority run lost its replicas at
tick 31, again and again.

**Cause.** `OvercommitResolver.resolveDiskExcess` discarded any run above its reservation when a neighbour was stalled for disk.
It checked neither the priorities nor whether the neighbour could ever run.

**Fix.** The stalled run must have at least the victim's priority, and its replicas must fit the idle disks by the sizes that
placement uses. `StallHistory` allows each victim once until the stalled run commits. Admission makes the same check before it
discards replicas for a priority. Putting that check into `describeExcess` was rejected: it would also keep a pre-empted run,
whose replicas are already placed, from resuming.

**Test.** `AdmissionTest.keepsReplicasBesideAStalledRunThatIsLowerOrCannotFit` and `suspendsARunOnlyOnceForAStallThatPersists`.

**Cost.** A lower run that is stalled for disk waits for the end of a higher one that has outgrown its estimate.
