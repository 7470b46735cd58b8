# A moved and edited vaccination exceeded its count

**Found by** the independent test of the fixes of forks, by a model.

**Symptom.** A fork that removed a closure before a campaign of 1,000, and extended that campaign, vaccinated 1,895 people.

**Cause.** A move was recognized only if the entry was otherwise unchanged.

**Fix.** If a started vaccination has left its index, every changed vaccination that starts in a shared tick is refused. Still
accepted: a new campaign inserted at the index of a started one, with the same `start`, `vaccine` and `to` and no smaller `count`, while
that one is both moved and edited. That looks exactly like editing the first and appending another.

**Test.** `ForkRulesTest.refusesChangeThatCannotBeConverted`.

**Cost.** A fork that removes one campaign and adds another must give the new one a `start`.
