# An unchanged fork of a stored epidemic run differed from it

**Found by** the independent test of the upgrades, by a model.

**Symptom.** With a drawn `infectivity` and `probability = 1`, the fork had more infections; with an infectivity of 1e-12, it
failed. A fork of a stored fork that had removed a rule with `cases_per_day` had other digests.

**Cause.** Two corrections tested the version of the fork, which is always the current one.

**Fix.** The range of infectivity follows the version of the scenario that last changed `infectivity` or `variants`. The version
of tick 0 would have let a fork set 1e11 and have it clamped silently. Waiting cases are cleared only for the rules that the fork
itself changes.

**Test.** `ForkRulesTest.unchangedForkOfStoredRunEqualsIt` and `checksInfectivityThatAForkOfAStoredRunChanges`.

**Cost.** An unchanged fork continues its parent's errors.
