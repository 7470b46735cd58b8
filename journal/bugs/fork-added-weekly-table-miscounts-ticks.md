# The first row of a fork's new weekly table claimed a whole week

**Found by** the independent test of the clients, by a model.

**Symptom.** It summed one tick, and had `tick_count` = 7.

**Cause.** The count included the shared ticks, which recorded nothing for that table.

**Fix.** It counts the ticks whose model has the table. `verify` reports the difference in earlier downloads.

**Test.** `ClusterCommandsTest.writesPartialPeriodOnlyAtTheEndOfARunAndCountsItsRecordedTicks`.

**Cost.** None.
