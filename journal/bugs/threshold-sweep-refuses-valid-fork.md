# A threshold sweep refused a valid fork

**Found by** a review of the clients, by a model.

**Symptom.** A fork that adds waning after a vaccination has ended was refused, as if the vaccination were in progress.

**Cause.** Forks were validated at tick 0, on the wrong assumption that a refusal there holds for every tick.

**Fix.** A fork is refused in advance only if it is also invalid just before the final tick. Each is validated again at its own
tick.

**Test.** `SweepCommandTest.validatesForkAtTheTickOfItsThreshold`.

**Cost.** A fork that is invalid only at the threshold's tick is refused after its parent has run. One that is valid only between
those two ticks is still refused.
