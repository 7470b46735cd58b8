# A vaccination whose index went to a later campaign exceeded its count

**Found by** the independent test of the fixes of forks, by a model.

**Symptom.** A fork removed a closure before two campaigns of 1,000 and extended the first, which vaccinated 1,895 people. A valid
fork that removed the second of two started campaigns and edited the first was refused.

**Cause.** The [earlier fix](fork-moved-and-edited-vaccination-exceeds-count.md) took any vaccination at the old index for the
started one, and suspected entries that had kept their own index.

**Fix.** The entry at the old index must have the same `start`, or have ended. Entries that
[continue the campaign at their index](fork-removed-campaign-shifts-next-exceeds-count.md) are not suspected.

**Test.** `ForkRulesTest.refusesChangeThatCannotBeConverted` and `convertsInheritedValues`.

**Cost.** None.
