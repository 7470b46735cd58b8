# A threshold sweep refused a fork that is valid only in the middle of a run

**Found by** a review of the clients, by a model.

**Symptom.** A scenario that needs a vaccination to have ended, and moves a later seed, was refused.

**Cause.** [The validation](threshold-sweep-refuses-valid-fork.md) tried only tick 0 and the tick before the last.

**Fix.** It tries the ticks downward until one is valid, or gives the refusal of tick 0.

**Test.** `SweepCommandTest.acceptsForkThatIsValidOnlyBetweenTheFirstAndTheLastTick`.

**Cost.** At most 1,024 evenly spaced ticks are tried, so in a longer run a valid range that lies between two of them is missed.
