# Runs hung after the recovery from outdated coordinators

**Found by** the independent test of the operator's tools, by a model.

**Symptom.** After the documented way to give up commits, an unfinished run and a new one committed nothing for 120 s, without a
reason.

**Cause.** The workers kept the replicas of the abandoned history. The old run adopted a checkpoint beyond its committed tick, and
the new run, which reused an id, another scenario's state.

**Fix.** The procedure was incomplete: it now removes `store/runs` with the witness. Within one history ids are unique and
checkpoints are committed, so nothing changes in the product.

**Test.** The reproduction script, with the new step. CI has no test of the procedure.

**Cost.** Unfinished runs recompute their ticks since their last snapshot.
