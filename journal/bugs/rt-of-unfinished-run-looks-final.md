# `rt` of an unfinished run looked final

**Found by** a review of the clients, by a model.

**Symptom.** `read_table("rt", last_tick=T)` and `results --to T` reported all ticks up to T, although later infections still
raised those rows.

**Cause.** The report compared the last stored tick with the selected range only.

**Fix.** The command names the last tick whose infections `rt` counts, and Python repeats that as a warning. The values are
unchanged: they are right for the stored ticks, and no tick is known after which a case infects nobody.

**Test.** `ClusterCommandsTest.writesPartialPeriodOnlyAtTheEndOfARunAndCountsItsRecordedTicks`,
`test_tables_that_end_early_give_a_warning`.

**Cost.** None.
