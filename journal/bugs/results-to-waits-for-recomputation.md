# `results --to` of a failed run waited for rows that it did not need

**Found by** a review of the stored data, by a model.

**Symptom.** While the last rows of a failed run were recomputed, `results --to T` and Python's `last_tick` waited although all rows up to T were stored. Without a
snapshot, that takes as long as the run did.

**Cause.** `/outputs` gave a `reason` for the delay. To a client, that means that the listed parts cannot be used.

**Fix.** It gives none, as for an ended run that is storing its last rows, so a client waits only for the ticks that it needs. After 10 s, the client names
`--to` with the last stored tick.

**Test.** `StoredDataRoutesTest.recomputesUnsealedRowsOfAFailedRun` for the response, and `ClusterClientTest.waitsOnlyForTheOutputRowsOfSelectedTicks` for the client.

**Cost.** The notice comes after 10 s instead of at once. The table `rt` depends on later ticks, so it still waits, and every request still starts the recomputation.
