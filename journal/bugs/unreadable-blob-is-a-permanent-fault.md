# One unreadable file made a disk faulty for good

**Found by** a review of the core, by a model.

**Symptom.** A worker read an unreadable blob every 32 s without end, also after its run was deleted. Each attempt counted as a disk fault,
for which runs avoided the worker and no snapshot was evicted.

**Cause.** The file may be the last copy, so it is kept and read again. But it was in no inventory, so the leader never deleted it, and the
repeated reads passed through `MonitoredDisk`.

**Fix.** The repeated reads bypass `MonitoredDisk`. The inventory lists the file with a version, and the leader deletes it like any other
unreferenced copy with an unknown claim. A limit on the attempts was rejected, since a disk may recover after hours.

**Test.** `DrainTest.rereadsOfAnUnreadableBlobAreNoDiskFault`; `BlobTransferTest.deletesUnreadableFileOnlyAfterItsLastReference`.

**Cost.** The file may stay for an hour after its last reference. A repeated read that hangs is not detected as a disk fault.
