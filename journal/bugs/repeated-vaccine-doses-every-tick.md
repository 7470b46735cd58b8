# A repeated vaccine was given in every tick

**Found by** the independent test of the leads from reading the code, by a model.

**Symptom** `count = 1000` with `vaccine` and `repeat = true` gave 100,000 doses in 100 ticks.

**Cause** A vaccine changes no state, so its recipient stays eligible.

**Fix** The combination is refused, unless `doses_per_day` limits it or the campaign lasts one tick. Redefining it was
rejected: it can mean a dose on each return to a `from` state, or boosters at the rate `probability`.

**Test** `EpidemicLimitsTest.refusesScenario` and `givesRepeatedVaccineOnceInCampaignOfOneTick`.

**Cost** Such a scenario must be rewritten. A stored run continues, but a fork of it must end the campaign.
