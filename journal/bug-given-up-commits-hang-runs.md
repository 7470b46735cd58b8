# Runs hung after the recovery from outdated coordinators

**Found by** the independent test of the operator's tools, by a model.

**Symptom.** After the documented way to give up commits, an unfinished run and a new one committed nothing for 120 s, without a
reason.

**Cause.** The workers kept the replicas of the abandoned history. The old run adopted a checkpoint beyond its committed tick, and
the new run, which reused an id, another scenario's state.

**Fix.** The procedure was incomplete: it now removes `store/runs` with the witness. In case that is forgotten, the key in a
replica's files also covers the graph and the scenario, so no run adopts the state of another. The old run still needs the step.

**Test.** `RunDescriptionTest`. CI has no test of the procedure; the reproduction script passes with the new step.

**Cost.** Unfinished runs recompute their ticks since their last snapshot.
