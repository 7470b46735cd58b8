# The lower tail of an infectivity attribute failed the run

**Found by** the independent test of the fixes of forks, by a model.

**Symptom.** An attribute drawn from a gamma distribution of mean 1 and shape 0.16 failed the run, because 2% of its values are
below 2.4e-10.

**Cause.** The fix of [clamped infectivity](infectivity-clamped-silently.md) rounded up only the tail of a drawn factor, whose
mean is known.

**Fix.** An attribute is taken to have the scale 1, or less if its `max` or a [large multiplier](infectivity-attribute-clamped-silently.md) says so, and values far below
that are rounded up. The population's mean would be exact, but no shard knows it.

**Test.** `EpidemicLimitsTest.roundsUpLowerTailOfInfectivityAttribute`.

**Cost.** An attribute whose values are all below 2.4e-10, and that edge weights, a schedule or a second attribute offset, is
rounded up without an error.
