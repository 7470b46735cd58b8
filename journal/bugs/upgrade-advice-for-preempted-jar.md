# The advice of a refused upgrade failed for a pre-empted jar

**Found by** a review of the upgrade, by a model.

**Symptom.** After `pause` and `results` of a jar's pre-empted run, the upgrade was refused again: 2,288 ticks were committed, and 2,240 sealed.

**Cause.** A pre-empted run has no executors, so the earlier release seals nothing when it is paused.

**Fix.** The message and the manual say that `pause` replaces `cancel` only while the run is `RUNNING`. With that, the same cluster was upgraded.

**Test.** None; the earlier release's behaviour cannot change.

**Cost.** None.
