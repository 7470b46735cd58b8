# A life table's last row ignored its `n`

**Found by** the independent test of the epidemic model, by a model.

**Symptom** With a last row `85,1,0.15` after five-year rows, 666 of 20,000 people died in a year instead of 3,000.

**Cause** The last row's hazard was divided by the width of the previous interval.

**Fix** Its own `n` applies if that is a positive number, also in an annual table. A fork keeps the rule of the stage that
set the table, so it equals a stored parent.

**Test** `InputTableTest.convertsLifeTablesToAnnualProbabilities`.

**Cost** Affected scenarios have other digests.
