# A fork's new contact state acted one tick late

**Found by** the independent test of the epidemic model, by a model.

**Symptom** A fork that added presymptomatic spread had 252 infections in T+1 instead of 1,475.

**Cause** Only the parent's contact states sent signals in T.

**Fix** The signals do not exist, so `ForkRules` refuses the fork, unless the probability is 0 or nobody can be in the state
in T.

**Test** `ForkRulesTest.refusesChangeThatCannotBeConverted`, `ForkRulesTest.convertsInheritedValues` and `ForkPropertyTest`.

**Cost** The parent must list the transmission with probability 0.
