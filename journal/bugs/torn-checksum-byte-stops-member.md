# A write that lacked only its last byte could keep a member from starting

**Found by** a review of the commit log, by a model.

**Symptom.** A segment whose last checksum byte was alone in an unwritten sector was refused as corrupt in 8 of 256 cases. A single
coordinator then never started.

**Cause.** If that byte has one set bit, the file equals an acknowledged entry with a flipped bit, which must not be discarded.

**Fix.** `SegmentRepair` writes the byte and keeps the entry. Its payload is intact in both cases, and Raft allows a stored entry
that was never acknowledged.

**Test.** `SegmentRepairTest.completesEntryThatLacksOnlyOneBitOfItsLastByte`.

**Cost.** None.
