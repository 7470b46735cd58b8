# A run with `verify = "all"` that fitted was paused for good

**Found by** the independent test of sharing, by a model.

**Symptom.** With 82% of an idle cluster's memory needed, the only room for the last standby was on the machine of its primary.

**Cause.** `FollowerRule` placed standbys greedily and never moved one.

**Fix.** `RepackingRule` moves another standby, or else a primary, into the free room, and keeps each shard's two executors on
distinct machines.

**Test.** `RepackingTest.placesAllStandbysOnFullWorkers`.

**Cost.** One or more further replays when such a run starts.
