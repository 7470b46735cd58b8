# A seed that a fork moved acted twice

**Found by** the independent test of the epidemic model, by a model.

**Symptom** Moving a seed of 100 from tick 12 to 18, in a fork at 15, seeded 200 people.

**Cause** Only the new tick of a changed seed was checked.

**Fix** `ForkRules` refuses a fork that has a new seed and lacks one that has acted. A repeated seed continues if it keeps
its first tick. Removing seeds remains allowed.

**Test** `ForkRulesTest.refusesChangeThatCannotBeConverted`.

**Cost** A fork that adds a seed must keep the earlier ones in its list.
