# A `verification` event was repeated or missing after a failover

**Found by** a review of the default standbys, by a model.

**Symptom.** A run on one machine announced commits after one execution again in each epoch. If standbys caught up around a failover, no event
ended that period. `verified_tick` was right.

**Cause.** Each coordinator assumed that the last commit had been verified.

**Fix.** `StandbyRule` starts from the run's last `verification` event.

**Test.** `DefaultStandbyTest.continuesVerificationEventsAfterFailover`. The simulation's checker requires the events to alternate.

**Cost.** None.
