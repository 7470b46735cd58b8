# A fork read a gauge's changes as events

**Found by** the independent test of the leads from reading the code, by a model.

**Symptom** After a fork redefined a derived sum of states as `new_I`, its count table had -75 people in a shared tick.

**Cause** The check tested only whether the fork's column is a gauge, and tables were compared by the names of their
counters.

**Fix** `ModelDefinition` refuses, for any model, a counter that has the name of an inherited gauge.

**Test** `ForkRulesTest.refusesChangeThatCannotBeConverted`.

**Cost** None.
