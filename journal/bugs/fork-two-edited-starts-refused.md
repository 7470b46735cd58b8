# A fork that changes the start of two started vaccinations is refused

**Found by** the independent test of the last fixes of jars and forks, by a model.

**Symptom.** The message told the user to keep a vaccination at its index, where it already was.

**Cause.** Entries have no names, so [the rule](fork-removed-campaign-shifts-next-exceeds-count.md) recognizes a campaign by
its index and `start`. Two changed starts look like two campaigns that have moved, which would exceed their counts.

**Fix.** The refusal stays, since the input is ambiguous. The message and the documentation now name `start`.

**Test.** `ForkRulesTest.refusesChangeThatCannotBeConverted`.

**Cost.** Such a fork must keep each `start`, which has no effect after the campaign has begun except on its `rollout`.
