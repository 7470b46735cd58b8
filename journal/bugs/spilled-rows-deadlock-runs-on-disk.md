# Runs that cannot be recomputed deadlocked on the disk space of their spilled rows

**Found by** the independent test of the fixes, by a model.

**Symptom.** Three runs of a jar with `verify = "sampled"` had 225 MB of rows each in tick 5, on one worker with a heap of 384 MiB and a disk of 330 MiB.
Each completes alone. Together, two stayed `PAUSED` for disk space for over 130 s, with 227 and 92 MiB of spill files, and neither was pre-empted.

**Cause.** `OvercommitResolver` helped a stalled run only by discarding another's replicas, which is forbidden for a sampled jar, a run of an earlier release,
and a run that has executed for 10 minutes. It suspended executors only while the reservations exceeded the free space, and both runs already used more than they had reserved.

**Fix.** A run that exceeds its reservation and is itself paused, for disk or by its user, gives up its executors, and so its spill files, to a run that is paused for disk.
Its next reservation is a quarter above its use, so it resumes only when the other has freed the space. With this alone, the resumed run hung once
in three trials, for [another cause](new-epoch-waits-for-log-headroom.md).

**Test.** `AdmissionTest.preemptsOneOfTwoIrreproducibleRunsWhoseSpillFilesFillTheDisk`.

**Cost.** The scheduler cannot tell spill files from logs, so a paused run may be suspended once in vain.
