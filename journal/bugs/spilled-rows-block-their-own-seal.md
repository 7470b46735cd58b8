# Spill files and checkpoints of one run's rows filled a small disk

**Found by** the independent test of the fixes, by a model.

**Symptom.** A jar had 225 MB of rows in each of six ticks, on one worker with a heap of 384 MiB and a disk of 330 MiB. It stayed `PAUSED` for disk space for
over 100 s. One such tick completes on this disk.

**Cause.** The disk held the rows up to three times: in the spill files of one tick, in those of the next, which was released before the seal, and in
checkpoints, which keep them beyond the seal. A run that is paused for disk commits nothing, so none of these became obsolete.

**Fix.** `UnsealedRowLimit` also stops releases while the unsealed rows of all shards exceed an eighth of the free disk. A shard whose rows exceed its share
of that eighth gets no checkpoint until their seal, unless its log is larger still.

The first attempt checked the rows only when it requested the capture. It passed the simulation, and hung at tick 4 on real processes: a capture
waits for the next tick, and then has that tick's rows. They are now checked again before the write.

**Test.** `SpilledRowsTest.sealsRowsOfConsecutiveTicks`, `UnsealedRowLimitTest.limitsAllShardsByTheFreeDisk`. The second check has no test but the script.

**Cost.** On such a disk, a tick, its seal and the checkpoints follow each other instead of overlapping.
