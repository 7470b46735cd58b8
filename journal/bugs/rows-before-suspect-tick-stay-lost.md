# The lost rows before a suspect tick were never recomputed

**Found by** the earlier work on [lost blobs](../lost-blobs.md), as a case of [data that is not recomputed](k8-lost-data-is-not-recomputed.md).

**Symptom.** A run with a suspect tick lost an output part. `/outputs` then answered 424 for good, so `results` wrote no rows, although it serves the ticks before the suspect one.
The repair of a lost part could itself make the tick suspect, and so cause this.

**Cause.** The leader started no repair for such a run, because a part that contains the suspect tick cannot be reproduced whole. That was first taken for a proof that no fix exists.

**Fix.** The leader searches the archive up to the last trusted tick. A repair that ends there may replace a longer part, since the rows that it drops are never served.
`/outputs` waits for it like for any other. No stored layout changes. Rows that the run had yet to store are recomputed when `/outputs` is requested, as for a failed run, and so not for a
sampled jar; `results` then says where its tables end.

A model with a suspect tick may differ earlier too. No user has asked for this repair, so a difference only fails it, stores no rows and marks no further tick. It is repeated at
doubling intervals, like every failed repair.

**Test.** `SuspectRunRepairTest`, whose first test was an expected failure, `OutputCoverageTest.shortensPartOnlyToTheLastTrustedTick` and `StoredDataRoutesTest.recomputesUnsealedRowsBeforeASuspectTick`. On real processes, a sampled jar with suspect tick 20 lost
its parts, and `results` wrote the same rows for the ticks 0..19 as before. `StoredDataRoutesTest.withholdsOutputsWithAGap` required the 424; it now requires that the outputs are not ready, with the same reason.

**Cost.** One recomputation. If a repair has made the tick suspect, `/outputs` reports its failure for a minute before the shorter one starts.
