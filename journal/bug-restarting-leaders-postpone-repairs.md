# Leaders that keep restarting postpone repairs (open)

**Found by** a review of the stored data, by a model.

**Symptom.** While the coordinators restart every 40 s, lost output parts are not recomputed. Nothing more is lost, and the repair starts once
one process has been the leader for 45 s.

**Cause.** `ArchiveMaintainer` keeps the time for which a blob has been missing in memory.

**Fix.** None. That time would have to be in the commit log. A shorter timeout would recompute blobs whose holders are only restarting.

**Test.** `StoredDataTest.repairsOutputsAlthoughCoordinatorsRestartEveryFortySeconds` is expected to fail.

**Cost.** None.
