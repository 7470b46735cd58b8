# A fork made recovered people susceptible without their immunity

**Found by** the independent test of the epidemic model, by a model.

**Symptom** A fork that added a transmission from `R` and full protection had 9,005 reinfections instead of 0. Diagnosed
people in `R` could not be tested again.

**Cause** Immunity starts, and a diagnosis ends, on entry into a susceptible state. The occupants of `R` never entered it
again.

**Fix** `InheritedFields` does both in the fork's first tick. With a variant's `half_life`, the result would depend on the
tick of recovery, which the parent did not record, so that fork is refused.

**Test** `ForkRulesTest.convertsInheritedValues`, `testsDiagnosedPeopleWhomForkMakesSusceptible` and
`ForkRulesTest.refusesChangeThatCannotBeConverted`.

**Cost** Affected forks have other digests. For waning immunity, the parent must list the transmission with probability 0.
