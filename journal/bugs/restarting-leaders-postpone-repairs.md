# Leaders that kept restarting postponed repairs

**Found by** a review of the stored data, by a model.

**Symptom.** While the coordinators restarted every 40 s, lost output parts were not recomputed.

**Cause.** The leader kept the time for which a blob had been missing only in memory, and repairs it after 45 s.

**Fix.** `MissingBlobs` records that time in the commit log, in steps of 10 s and up to 30 s. A new leader continues from there, and observes the last 15 s
itself, because the holders may just not have reported to it yet. A shorter timeout was rejected: it would recompute blobs whose holders are only
restarting. A time of day in the log was rejected, because clocks jump, and a stopped cluster says nothing about its workers.

**Test.** `StoredDataTest.repairsOutputsAlthoughCoordinatorsRestartEveryFortySeconds`.

**Cost.** A new command, and 6 bytes of the state per missing blob, for up to 65,536. Leaders that each last under 15 s still start no repair.
