# A vaccination that took the index of an ended one exceeded its count

**Found by** the independent test of the last fixes of jars and forks, by a model.

**Symptom.** A fork removed an ended campaign of 1,000 and extended the next one of 3,000. Together they vaccinated 4,667 people.

**Cause.** The [previous fix](fork-shifted-campaigns-exceed-count.md) exempted every entry at the index of a started
vaccination.

**Fix.** The started one must have the same `start`. Two campaigns with equal `start`, `vaccine` and `to` remain
indistinguishable: removing the first and editing the second looks like the reverse.

**Test.** `ForkRulesTest.refusesChangeThatCannotBeConverted`.

**Cost.** None.
