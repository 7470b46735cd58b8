# A replaced vaccine inherited another's dose records

**Found by** the review of the known bugs, by a model.

**Symptom** A fork that replaced a campaign with one of another `vaccine` at the same index gave 0 doses instead of 20,000.

**Cause** The field `vaccinated_N` is named after the index, so the new campaign skipped the old one's recipients.

**Fix** `ForkRules` refuses another `vaccine` in a started campaign without `repeat`. A new field was rejected: the override
can also mean that the remaining people get another product.

**Test** `ForkRulesTest.refusesChangeThatCannotBeConverted`.

**Cost** Such a fork must end the campaign and append another.
