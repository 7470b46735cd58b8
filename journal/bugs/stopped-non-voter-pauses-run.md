# A stopped non-voter kept history in the commit log

**Found by** the independent test of the commit log, by a model.

**Symptom:** with one voter and a stopped non-voter, a run paused at 128 MiB of tick summaries.

**Cause:** the required copies of a history blob were a majority of all configured coordinators.

**Fix:** they are a majority of the voters, as for the entries that the blob replaces.

**Test:** `StoredDataRoutesTest.storesHistoryWithoutTheNonVoter`.

**Cost:** none.
