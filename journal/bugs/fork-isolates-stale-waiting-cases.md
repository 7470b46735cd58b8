# A fork isolated cases of 50 ticks earlier

**Found by** the independent test of the leads from reading the code, by a model.

**Symptom** A fork moved the `start` of an isolation with `cases_per_day` to tick 60, and 20 people per tick then isolated
without any case.

**Cause** Only a rule that was active in this tick or the previous one cleared `waiting_N`, by the fork's own schedule.

**Fix** `InheritedFields` clears the field of every rule of the lineage that is not active in the fork's first tick.

**Test** `ForkRulesTest.convertsInheritedValues`.

**Cost** Forks that suspend or remove such a rule have other digests.
