# A weekly table had an extra row while its run was unfinished

**Found by** the independent test of the clients, by a model.

**Symptom.** A download that ended inside a week had a row for the partial week, which the next range repeated in the full one.
Incremental reads counted those events twice.

**Cause.** The table took the last stored tick for the end of the run.

**Fix.** A partial period has rows only if the run has ended in it. Otherwise the file's `last_source_tick` is the end of the last
period, so `verify` needs no new key.

**Test.** `ClusterCommandsTest.writesPartialPeriodOnlyAtTheEndOfARunAndCountsItsRecordedTicks`.

**Cost.** One more status request, unless the output reaches the final tick.
