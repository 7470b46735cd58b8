# The dashboard and the events reported faults that had not happened

**Found by** the independent test of the dashboard, by a model.

**Symptom.** A run that its user paused while another was queued showed all shards as "lost". Losing only workers stored a
coordinator's `failover`. Every model error was a `divergence`. A failed run with suspect ticks never said that it had failed.

**Cause.** A paused run gives up its workers for a queued one, and a shard without a worker counted as lost. Every change of a
run's coordinator was a failover, also that to a coordinator which reaches more workers; coordinators notice a lost worker at
different times, so one briefly does. Every fault but a checksum's was a divergence. The label `suspect` replaced the state.

**Fix.** Such shards are `waiting`. The events `reassignment` and `error` are new: a failover needs a coordinator without a
heartbeat, and a divergence two results that differ. Both labels are shown and can be filtered. The needless reassignment itself
was [fixed later](k17-needless-recoveries.md).

**Test.** `test_dashboard_values.py`, `RunReassignmentTest` and `TextIdCommandsTest`. The last two had expected the wrong types.

**Cost.** Two new event types, which earlier releases cannot read. Stored events keep their types.
