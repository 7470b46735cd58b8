# A schedule's weekdays had to be lower case

**Found by** the independent test of the epidemic model, by a model.

**Symptom** `weekdays = { Sat = 0.2 }` was refused.

**Cause** The keys were matched like labels.

**Fix** They are matched in any letter case, and a day that is listed twice is refused.

**Test** `EpidemicLimitsTest.acceptsWeekdaysOfScheduleInAnyLetterCase`.

**Cost** None.
