# One burst of spilled bytes limited a run's log for good

**Found by** a review of the workers' heap, by a model.

**Symptom.** None was seen on a cluster. By the code, a run whose peak exceeded the free space kept a checkpoint per tick for the rest of its life.

**Cause.** The log leaves room for the peak of the spilled bytes, and that peak never fell.

**Fix.** It expires after one to two minutes.

**Test.** `SignalHeapTest.reservesDiskOnlyForRecentSpills`.

**Cost.** A rarer burst finds the log at its normal limit, as the first one does.
