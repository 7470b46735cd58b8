# A fork changed a derived column's shared rows

**Found by** the independent test of the epidemic model, by a model.

**Symptom** `counts.csv` had 255 instead of 1,386 in a shared tick after a fork redefined `E + I` as `new_I`.

**Cause** That of [the redefined gauge](fork-redefines-gauge-as-events.md). An earlier fix covered one direction only.

**Fix** The same refusal, which also covers a cumulative column.

**Test** `ForkRulesTest.refusesChangeThatCannotBeConverted` and `ForkPropertyTest`.

**Cost** None.
