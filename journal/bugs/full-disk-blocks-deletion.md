# A full disk stopped the commit log, and so every deletion

**Found by** the independent test of the operator's tools, by a model.

**Symptom:** workers filled the disk that they shared with a coordinator. After some more submissions, every request got 503, also
`delete`.

**Cause:** a worker left a margin only for its own other runs, and submissions were accepted until the commit log could not write.

**Fix:** a worker leaves 32 MiB of its file system free (`FileSystemReserve`). A coordinator refuses new runs and graphs below 16
MiB plus the size of its state, so the rest remains for deletions.

**Test:** `LocalDiskTest.leavesReservedSpaceOfFileSystemFree` and `noticesThatAnotherProcessHasFilledTheFileSystem`. No automated
test covers the refusal of submissions, which needs a small file system.

**Cost:** one `statvfs` per MiB or 256 appends of a worker. Another program can still fill the disk, and a state of over 32 MiB
may find no room for its snapshot.
