# A fork's `activations` had wrong start and stop rows

**Found by** a review of the clients, by a model.

**Symptom.** A fork that added the table had a stop row without a start row. One that removed only a threshold had a stop row,
although the intervention continued.

**Cause.** Rows are the differences between the interventions with a threshold that are active in consecutive ticks, whether or
not the earlier tick was recorded.

**Fix.** In the first tick of the table, nothing counts as active before. An intervention that has lost its threshold stays in the
table, as one for everyone. Both rules apply from scenario version 4, the second by the version of the fork that removed the
threshold, so that an unchanged fork still equals its parent.

**Test.** `ForkActivationsTest`.

**Cost.** None.
