# Two dense runs were admitted together, and deadlocked within their disk reservations

**Found by** a stress script that submits three dense runs, each of which needs most of the disks.

**Symptom.** Now and then, after the first run had completed, both others were `PAUSED` for disk at tick 1 until the script's timeout. With eight runs
at a quarter of the size, two of five successions admitted two runs within 0.3 s. Both paused at tick 1, and so did a small run beside them.

**Cause.** Three defects.

1. A worker measures its disk once a second, but left a deleted run out of its heartbeats at once. The run's bytes were then neither used nor free, so
   the disk seemed small at just the moment when the queue advanced, and on each worker for a different time.
2. A reservation is at most 60% of the disks, so that two large runs exclude each other. That limit was divided among three copies, but if one disk is small, a
   run is admitted with two. With capacities of 850, 850 and 200 MiB, each run reserved 380 MiB, and both fitted.
3. `OvercommitResolver` suspended only a run that exceeded its reservation. Once the capacity was reported correctly, each run had 60% reserved and
   half in use, so nothing ended the stall, unless a snapshot was deleted.

Load, backoffs and the new standbys were suspected first. Load only slows the runs: a run with dense traffic on nearly full disks waits for paced
checkpoints and for `ReleaseGate` after each tick, as before.

**Fix.** Heartbeats list a deleted run until the next measurement. The limit for one copy is at least 60% of the second largest disk. If two runs are paused
for disk, the later one yields, provided that its files exceed the free space of a working disk. That also covers disks that stored data has filled since the admission.

**Test.** `HeartbeatDiskUsageTest`, and in `AdmissionTest`, `admitsOneOfTwoLargeRunsWhileOnlyTwoDisksHaveSpace` and
`preemptsTheLaterOfTwoRunsThatFillTheDiskWithinTheirReservations`.

**Cost.** If two machines have over two thirds of all disk space, a run whose estimate exceeds the limit reserves up to half as much again. The run that yields
recomputes its ticks if it has executed for under 10 minutes. Otherwise it frees only its spill files, perhaps in vain.
