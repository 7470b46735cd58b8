# A fork changed a table's period or added dates

**Found by** the independent test of the leads from reading the code, by a model.

**Symptom** A fork with `period = "week"` had 3 rows in the shared ticks instead of 21, and one with `start_date` a further
column.

**Cause** Neither the period nor the calendar was compared.

**Fix** `ModelDefinition` compares both with the parent, and with every ancestor of version 4. Comparing with all ancestors
would have made stored forks of this kind unforkable.

**Test** `ForkRulesTest.refusesChangeThatCannotBeConverted` and `ForkPropertyTest`.

**Cost** None.
