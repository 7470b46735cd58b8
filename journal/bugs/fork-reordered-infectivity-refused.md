# A fork that only reordered the factors of `infectivity` was refused

**Found by** the independent test of the clients, by a model.

**Symptom.** The message said that it added or changed a factor.

**Cause.** The lists were compared in order.

**Fix.** New forks compare them in any order.

**Test.** `ForkRulesTest.convertsInheritedValues`.

**Cost.** None.
