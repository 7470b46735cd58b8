# `/metrics` reported no quorum while a page of finished runs was unreadable

**Found by** a review of the commit log, by a model.

**Symptom.** With [a lost page](lost-page-blocks-submissions.md), a healthy cluster reported `tickgraph_quorum 0`, and no metric of its workers or runs.

**Cause.** The list of all runs fails with the same exception as a read without a quorum, and one handler covered both.

**Fix.** The list has its own handler. Without it, the counts by state are omitted, since they would be too low, and suspect ticks are reported for the runs in the commit log.

**Test.** `LostPageTest.acceptsSubmissionWithoutAPage`.

**Cost.** None.
