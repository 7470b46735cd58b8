# Extreme infectivities were clamped

**Found by** the independent test of the leads from reading the code, by a model.

**Symptom** An infectivity of 1e11 acted as 4.3e9, and one of 1e-10 as 0.

**Cause** A signal has 16 bits for the product of infectivity and transmissibility, and nothing checked their range.

**Fix** `InfectivityRange` fails the run for a product outside it, normally in the first tick. Failing for every small value
was rejected, since a gamma factor of shape 0.3 has quantiles below the range. That tail is rounded up, if the range
resolves a thousandth of the factor's mean.

**Test** `EpidemicLimitsTest.refusesScenario` and `infectsWithCertaintyFromLowerTailOfDrawnInfectivity`.

**Cost** One more evaluation of each person's infectivity in the first tick; not measured.
