# A `verification` event was repeated or missing after a failover

**Found by** a review of the default standbys, by a model.

**Symptom.** A run on one machine announced commits after one execution again in each epoch. If standbys caught up around a failover, no event
ended that period. `verified_tick` was right.

**Cause.** Each coordinator assumed that the last commit had been verified. The independent test of the core also saw two opposite events at one tick: the
first was recorded as soon as the standbys had reached the committed tick, although no verified commit followed.

**Fix.** `StandbyRule` starts from the run's last `verification` event, and records one only with a commit.

**Test.** `DefaultStandbyTest.continuesVerificationEventsAfterFailover` and `CommitRuleTest.announcesVerifiedCommitsOnlyWithACommit`. The simulation's checker requires the events to alternate.

**Cost.** None.
