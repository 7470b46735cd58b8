# A queued run's reason showed more unreserved memory than it needed

**Found by** the independent test of the core, by a model.

**Symptom.** "The run needs 78 MiB, and 83 MiB are unreserved."

**Cause.** The reason printed the sums, also if the shards did not fit the individual machines.

**Fix.** That case has its own reason.

**Test.** `AdmissionTest.saysIfTheUnreservedMemorySufficesOnlyInTotal`.

**Cost.** None.
