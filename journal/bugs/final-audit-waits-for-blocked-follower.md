# A run never completed while a follower's replay was blocked

**Found by** a review of the end of a run, by a model.

**Symptom.** In the simulation, a worker answered polls and stored the log, but its compute tasks did not return. The run committed its final
tick and stayed `RUNNING`, with a standby and with `verify = "sampled"`.

**Cause.** The final audit waited for its auditor, or for a standby, without a timeout.

**Fix.** If no follower replays a tick for 20 s, plus ten times the time to copy the largest shard, a primary replays its own log instead.
The audit is never skipped. Snapshots and the last seal need only primaries, whose [hung disks](stranded-primary.md) are handled, so they got no timeout.

**Test.** `FinalAuditTest` and `AuditorTest.makesFinalAuditOnPrimaryIfAuditorMakesNoProgress`. `repeatsFinalAuditUntilOneReachesFinalTick` required a wait of 600 s
for an auditor without progress; its auditor now reports some.

**Cost.** If one replayed tick takes longer than the timeout, the primary repeats the replay.
