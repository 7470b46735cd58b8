# A drain counted a replica that lacked committed ticks

**Found by** a review of the core, by a model.

**Symptom.** A worker whose disk had become read-only stayed among a shard's replicas, with its log only in memory. When the drained worker became
unreachable, the layout named two others, which satisfies a drain, although only one had the committed ticks on disk.

**Cause.** The layout listed every available member with any tick, and it is all that `DrainProgress` knows of the replicas.

**Fix.** While fewer undrained members have the committed tick on disk than a commit needs, the layout omits the other undrained ones. Omitting
them in every case was rejected, because a third replica that lags behind a commit would keep changing the layout. A first attempt
compared the last tick in the log, which the read-only worker also had.

**Test.** `DrainTest.layoutOmitsOutdatedReplicaWhileTooFewAreCurrent`.

**Cost.** None measured.
