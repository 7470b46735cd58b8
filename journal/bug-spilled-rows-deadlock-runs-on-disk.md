# Runs that cannot be recomputed deadlock on the disk space of their spilled rows (open)

**Found by** the independent test of the fixes, by a model.

**Symptom.** Three runs of a jar with `verify = "sampled"` had 225 MB of rows each in tick 5, on one worker with a heap of 384 MiB and a disk of 330 MiB.
Each completes alone. Together, two stayed `PAUSED` for disk space for over 130 s, with 227 and 92 MiB of spill files, and neither was pre-empted. With `verify = "replay"` all completed.

**Cause.** `OvercommitResolver.resolveDiskExcess` helps a stalled run only by discarding another's replicas, which `Preemption.isCheapToRecompute` forbids for a
sampled jar, a run of an earlier release, and a run that has executed for 10 minutes. The suspension of executors alone, which would delete the spill files, applies
only while the reservations exceed the free space. Both runs already use more than they reserved, so that any free byte satisfies them.

**Fix.** None was tried, for lack of time. Suspending the executors of the later run is the obvious candidate. It must then stay suspended until the other has
passed the tick, and its checkpoints may keep enough rows to [stall the other anyway](bug-spilled-rows-block-their-own-seal.md).

**Test.** `AdmissionTest.preemptsOneOfTwoIrreproducibleRunsWhoseSpillFilesFillTheDisk`, expected to fail. It shows the scheduler's decision for runs of an earlier
release, with scripted disk usage. `preemptsOneOfTwoRunsWhoseSpillFilesFillTheDisk` is the same case with reproducible runs, and passes.

**Cost.** None.
