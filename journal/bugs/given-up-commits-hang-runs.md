# Runs hung after the recovery from outdated coordinators

**Found by** the independent test of the operator's tools, by a model.

**Symptom.** After the documented way to give up commits, an unfinished run and a new one committed nothing for 120 s, without a
reason.

**Cause.** The workers kept the replicas of the abandoned history. The old run adopted a checkpoint beyond its committed tick, and
the new run, which reused an id, another scenario's state.

**Fix.** The procedure was incomplete: it now removes `store/runs` with the witness. In case that is forgotten, the key in a
replica's files also covers the graph and the scenario, so no run adopts the state of another.
The old run recovers without the step too: a checkpoint is installed only at a committed tick, so a coordinator that sees a later one has the worker drop that replica
(`AbandonedReplicas`). A linearizable read confirms it first. Letting the worker decide was rejected, because a deposed coordinator's committed tick would make it delete a valid replica.

**Test.** `RunDescriptionTest`; `AbandonedCommitsTest`, which keeps the replicas.

**Cost.** Unfinished runs recompute their ticks since their last snapshot.
