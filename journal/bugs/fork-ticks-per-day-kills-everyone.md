# A fork's `ticks_per_day` turned birthdays into deaths

**Found by** the independent test of the epidemic model, by a model.

**Symptom** With `mortality = 0`, a fork from 1 to 2 ticks per day killed all 5,000 people. The other direction failed the
run.

**Cause** A life event before the next birthday is a death, and the fork computed birthdays with its own length of a year.
Calendars were compared only if the parent had dates.

**Fix** `ForkRules` refuses the change under demography.

**Test** `ForkRulesTest.refusesChangeThatCannotBeConverted`.

**Cost** None.
