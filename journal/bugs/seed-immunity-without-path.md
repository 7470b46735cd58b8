# Seeded recovered people had no immunity

**Found by** the review of the known bugs, by a model.

**Symptom** Without a transition from `I` to `R`, people seeded into `R` had no immunity: 392 infections instead of 81.

**Cause** No infection leads to that `R`, so it is a state like `V`. The check for an immunity without effect passed only
because the seed itself could move an infected person.

**Fix** The check disregards such a seed, so the scenario is refused as it is with the seed in tick 0, and the message names
`variant`. Giving the immunity was rejected, because nothing distinguishes this `R` from a vaccinated state.

**Test** `EpidemicLimitsTest.refusesScenario`.

**Cost** None.
