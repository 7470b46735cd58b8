# A tiny infectivity attribute that a susceptibility offset was rounded up

**Found by** the independent test of the fixes of forks, by a model.

**Symptom.** With an attribute of 1e-12 and `susceptibility = 1e11`, all 2,000 contacts were infected instead of about 134.

**Cause.** The [fix for the lower tail](infectivity-attribute-tail-fails-run.md) assumed the scale 1 for an attribute unless
`max` or `weight_scale` said otherwise.

**Fix.** The assumed scale is also divided by the largest susceptibility and layer factor that the scenario states, so this run is
refused.

**Test.** `EpidemicLimitsTest.roundsUpLowerTailOfInfectivityAttribute`.

**Cost.** None.
