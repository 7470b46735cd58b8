# Default standbys stalled a run that completes without them

**Found by** a review of the default standbys, by a model.

**Symptom.** In the simulation, a run on three machines spilled 25 MB of rows per tick. On disks of 12 and 14 MB it completed with `verify = "sampled"`, and
stayed `PAUSED` for disk by default.

**Cause.** A standby keeps the rows and outboxes of its shard, so standbys double the spill files. The write error removed them, but they returned
as soon as it had expired. Their buffers also shared files with those of primaries, so their removal freed nothing.

**Fix.** Standbys spill to files of their own. After a failed spill, the worker gets no optional standby of that run for 60 s. The first failure beside
a standby is not reported as a write error, which would move primaries to other full disks. A jar then uses its local replay, which keeps no rows.

Standbys that drop their rows were considered. They would keep verifying, but every promotion, capture and seal would have to notice the gap.

**Test.** `SpilledRowsTest.standbysLeaveTheDiskToPrimaries`.

**Cost.** Those shards of a built-in model commit after one execution meanwhile, which a `verification` event announces.
