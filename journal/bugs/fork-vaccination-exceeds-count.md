# A fork vaccinated more people than `count`

**Found by** the independent test of the epidemic model, by a model.

**Symptom** Widening `where` of a started campaign with `count = 1000` vaccinated 1,814 people.

**Cause** The fork drew a new sample from its own members, without deducting the earlier doses.

**Fix** `ForkRules` refuses a change of `where` or `compliance`, an added or lowered `count`, and a move to another index.
It compares with every stage in which the campaign was active, since one fork could end it and the next reopen it. A larger
`count` is exact, because the samples are nested.

**Test** `ForkRulesTest.refusesChangeThatCannotBeConverted`, `refusesToReopenVaccinationWithOtherMembers` and
`raisesCountOfStartedVaccinationExactly`.

**Cost** Such a fork must end the campaign and append another.
