# A corrupt received snapshot replaced an intact log

**Found by** a review of the commit log, by a model.

**Symptom.** A member installed a snapshot whose file was corrupt, and failed only when it loaded it.

**Cause.** Ratis computes its digest from the chunks in memory, and purges the log before the file is read.

**Fix.** `SnapshotReceiver` verifies the file's checksum before the installation.

**Test.** `MemberTest.keepsItsLogIfAReceivedSnapshotIsCorrupt`.

**Cost.** One more read of the file. It comes from the page cache, so damage on the medium still shows only at the next start.
