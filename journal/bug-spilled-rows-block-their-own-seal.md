# Spill files and checkpoints of one run's rows fill a small disk (open)

**Found by** the independent test of the fixes, by a model.

**Symptom.** A jar had 225 MB of rows in each of six ticks, on one worker with a heap of 384 MiB and a disk of 330 MiB. It stayed `PAUSED` for disk space for
over 100 s. One such tick completes on this disk.

**Cause.** The paused run keeps the spill files of its uncommitted tick, and checkpoints with the rows of an earlier one. Together they leave no room to continue, and nothing
frees either. `ReleaseGate.mayFillDisks` counts only log bytes, and `UnsealedRowLimit` follows the heap. A repetition stopped at tick 2 with 235 MiB of spill files and 71 MiB of checkpoints.

The first guess, which gave the bug its name, was that the next tick's spill files prevent the seal. That is not necessary for the hang: in the simulation every
committed tick is sealed, and the checkpoints still hold the sealed rows. The sealed tick of the real run was not recorded.

**Fix.** None was tried, for lack of time. Waiting for the seal would not suffice; the checkpoints that hold sealed rows must be replaced too.

**Test.** `SpilledRowsTest.sealsRowsOfConsecutiveTicks`, expected to fail. It has 6.3 MB of rows per tick and a disk of 10 MiB, with which 4 of 8 seeds hung.
With rows in one tick, all 8 passed.

**Cost.** None.
