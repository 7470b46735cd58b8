# A start on a full disk, and a snapshot received during a member's own

**Found by** the [independent check](../independent-check.md), by a model (K13).

**Symptom.** A coordinator that started with an empty directory on a full disk exited with status 1. The second bug is from the code: a received snapshot could replace the directory
in which the member was writing its own, which stopped that member.

**Cause.** The stamp of a new data directory was written once. Ratis writes a snapshot on one thread and installs one on another, without a lock.

**Fix.** `FullDiskRetry` logs the failure, waits for 1 MiB of free space and opens the directory again, also on workers. The installation's last step and the writing of a snapshot hold one monitor.

**Test.** `FullDiskRetryTest`, and `MemberTest.installsNoSnapshotWhileItWritesItsOwn`.

**Cost.** `cluster start` on a full disk now ends at its timeout, and the cause is in the process's log.
