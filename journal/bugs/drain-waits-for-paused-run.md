# A drain waited for the memory of a paused run

**Found by** the independent test of the operator's tools, by a model.

**Symptom.** A drain whose shards fitted only without a user-paused run did not end.

**Cause.** Only a queued or stalled run pre-empted a paused one. A run whose primaries must leave a worker is neither.

**Fix.** If such an evacuation has not ended 20 s after it lacked memory, paused runs are pre-empted, one every 5 s.

**Test.** `AdmissionTest.pausedRunYieldsToABlockedEvacuation`.

**Cost.** A slow evacuation may pre-empt more paused runs than it needs. They replay their logs when they are resumed.
