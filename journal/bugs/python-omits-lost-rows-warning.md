# Python did not report rows that an earlier release may have lost

**Found by** a review of the clients, by a model.

**Symptom.** `read_table` and `download_results` returned such a table without the notice that `results` prints.

**Cause.** `writeTable` discarded the reason, and the client recognized only two other messages.

**Fix.** The reason reaches the client, which gives a warning.

**Test.** `ClusterClientTest.reportsWhyATableMayLackRows` and `test_rows_that_may_be_lost_give_a_warning`.

**Cost.** None.
