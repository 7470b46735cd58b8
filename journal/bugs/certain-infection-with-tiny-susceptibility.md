# `probability = 1` was not certain for a tiny susceptibility

**Found by** an independent test, by a model (`certain-infection-with-tiny-susceptibility`).

**Symptom** With `susceptibility = 1e-100`, 63% of the recipients were infected; with 1e-300, none.

**Cause** Probability 1 is the finite rate 1e100, so that a multiplier of 0 gives 0. The recipient's multipliers could offset it.

**Fix** A signal with that rate has the saturated hazard if its multipliers are positive, and the wake bound ignores a small
susceptibility. A larger rate would only move the limit, and overflow in the draw of the infector. A stored run keeps its results,
as does its fork unless it changes `susceptibility`.

**Test** `ForkRulesTest.certainInfectionIgnoresTinyMultipliers` and `unchangedForkOfStoredRunEqualsIt`.

**Cost** One lookup and comparison per evaluated signal; not measured. A product of multipliers that underflows a double is 0.
