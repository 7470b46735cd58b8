# Immunity through a seed into a susceptible state was refused

**Found by** the independent test of the epidemic model's fixes, by a model.

**Symptom.** A second season, whose seed moves everyone to the susceptible state `S2`, was refused because its immunity "has no
effect".

**Cause.** The fix of [immunity without a path](seed-immunity-without-path.md) disregarded every seed that can move uninfected
people, although this one moves the recovered too.

**Fix.** A seed into a susceptible state counts as a way back. One into another state still needs `from` or `variant`, since it is
more likely meant to give immunity.

**Test.** `EpidemicLimitsTest.keepsImmunityThroughSeedIntoSecondSusceptibleState`.

**Cost.** None.
