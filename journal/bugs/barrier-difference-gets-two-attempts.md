# With standbys, a difference that the barrier found allowed only two attempts

**Found by** the independent test of the core, by a model.

**Symptom.** The guarantees allow 21 attempts after a difference under `verify = "standby"`. One that the coordinator saw before any standby was a `divergence`, whose
recurrence failed the run.

**Cause.** Only workers counted such a difference as corruption.

**Fix.** `RunUpdateProposer` does so for any difference in a tick whose commit it has not proposed.

**Test.** `RunUpdateProposerTest`.

**Cost.** None.
