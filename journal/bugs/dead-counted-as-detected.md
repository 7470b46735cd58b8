# People were detected and isolated in the tick of their death

**Found by** the independent test of the leads from reading the code, by a model.

**Symptom** `detected` and `isolated` were 4,536 with 4,520 living people. Rollouts and tracing also reached people who died
in that tick.

**Cause** Vaccination and tracing preceded the life table within a tick, and cases were handled without regard to a dead
state.

**Fix** Due deaths are entered before vaccinations and tracing. A dying person has no positive result, does not isolate, and
is a case only of a rule that lists the dead state. A test or dose for which a capacity has selected the person is still
used, since a capacity is exact. The rule follows the version of tick 0, so a fork equals its stored parent.

**Test** `EpidemicLimitsTest.neitherDetectsNorVaccinatesPeopleInTickOfDeath`, `tracesNobodyInTickOfDeath` and
`EpidemicDifferentialTest`.

**Cost** With demography these counters fall slightly. Digests change only if a dying person's contacts were traced.
