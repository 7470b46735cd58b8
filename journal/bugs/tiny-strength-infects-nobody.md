# A certain infection with a tiny multiplier infected nobody

**Found by** the independent test of the clients, by a model.

**Symptom.** `probability = 1` with `weight_scale = 1e-60` gave no infections.

**Cause.** A signal holds its strength as a float, in which the product became 0.

**Fix.** A positive strength is raised to the smallest float, and the wake bounds cover that value. The first attempt forgot the
bound of the signals that a fork's parent only counted. Refusing tiny keys would have missed products of several. Stored runs keep
their results, as do their forks unless they change `weight_scale` or `layer_factors`.

**Test.** `ForkRulesTest.certainInfectionIgnoresTinyMultipliers` and `unchangedForkOfStoredRunEqualsIt`.

**Cost.** One comparison per evaluated signal; not measured. Infection is still uncertain if the sender's multipliers underflow a
double, or the recipient's multiply to less than 1e-53.
