# A fork's replacement of a campaign by a stronger one missed its recipients

**Found by** a review of the forks, by a model.

**Symptom.** By the code: a fork that replaced a started campaign with `doses_per_day` by one with a later `start` and a higher
`efficacy` gave no dose to the earlier recipients.

**Cause.** The index identifies the record of doses, and only a change of `to` or `vaccine` counted as a replacement.

**Fix.** Such a fork is ambiguous, and is refused with the advice to end the campaign and append another.

**Test.** `ForkRulesTest.refusesChangeThatCannotBeConverted`.

**Cost.** None.
