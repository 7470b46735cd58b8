# Repeated outages postponed a takeover without limit

**Found by** the independent test of the fixes of the queue, by a model.

**Symptom.** After an outage of all workers, one stayed away. While the others paused every few seconds, none took over its shards.

**Cause.** After a common outage, an absent primary is awaited for up to 5 s, since the coordinator's network is the likely cause. Every return of the
others started that wait again.

**Fix.** An outage that starts over 5 s after the primary's failure is no reason to wait.

**Test.** `LostContactTest.takesOverShardsOfAnAbsentWorkerAlthoughTheOutageRecurs`.

**Cost.** A coordinator whose network fails repeatedly may start a needless takeover.
