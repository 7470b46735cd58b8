# Each attempt to open a corrupt log leaked 16 MiB

**Found by** the independent test of the commit log, by a model.

**Symptom.** A voter with a corrupt log tried it every 2 s while there was no quorum. It ran out of direct memory, and could not join when the quorum returned.

**Cause.** Ratis allocates a log's write buffer before it reads the segments, and does not close a log that it failed to open.

**Fix.** `SegmentRepair` checks every segment first, so a corrupt log never reaches Ratis. It also writes to the directory, so a full or read-only disk fails there too.

**Test.** `SegmentRepairTest.corruptLogAllocatesNoWriteBuffer`.

**Cost.** None beyond the second read of the log.
