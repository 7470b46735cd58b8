# A new target was ignored beside a parallel transition

**Found by** the independent test of the fixes of forks, by a model.

**Symptom.** With two transitions from `I` to `R`, a fork that sent the first to `D` had no deaths among the 483 people who had
drawn it.

**Cause.** The conversion of drawn branches looked for any transition to the old target first, and found the other one.

**Fix.** If the probabilities are equal and no target has moved to another branch, only targets changed, and every branch is kept.

**Test.** `ForkRulesTest.sendsPeopleToNewTargetOfOneOfTwoParallelTransitions`.

**Cost.** None.
