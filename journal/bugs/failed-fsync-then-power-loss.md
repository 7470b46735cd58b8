# Entries whose fsync had failed were later counted as durable

**Found by** the independent test of the commit log, by a model.

**Symptom.** Writes failed for 5 s on a volume that all four coordinators shared. The cluster recovered and completed two runs. After a power loss, three
logs had unwritten blocks in their first segment, and the cluster never answered again.

**Cause.** After a failed fsync, Linux marks the pages clean and still serves them. The restarted member read its last entries from the cache, and its
fsync succeeded without writing them.

**Fix.** Before a stored member starts, its open segment and its vote are copied to new files, which are synced and renamed. Ratis closes no segment
after a failed write, so the closed ones need no copy.

**Test.** `SegmentRepairTest.recoveryWritesANewCopy` checks that both are new files. Only the finder's script, which needs root and a loop device, makes the kernel fail.

**Cost.** A copy of at most 20 MiB per start of a stored member. A voter whose disk cannot hold it stays out until it can.
