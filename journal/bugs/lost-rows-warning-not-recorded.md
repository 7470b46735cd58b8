# A result directory did not record that its tables may lack rows

**Found by** a review of the clients, by a model.

**Symptom.** `results` printed that [an earlier release may have lost the last rows](failed-old-run-may-lack-last-rows.md),
but the files showed nothing of it.

**Cause.** The notice was only a message.

**Fix.** `run.json` has it as `warning`, until all tables are replaced without one. It is not in `manifest.json`, which must equal
that of `reference`.

**Test.** `ClusterClientTest.recordsWhyTablesMayLackRowsUntilAllAreReplaced`.

**Cost.** None.
