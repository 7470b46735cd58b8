# The log of setup rounds grew quadratically with the seeds

**Found by** the independent test of the fixes, by a model.

**Symptom.** 400 overlapping `count` seeds in one tick, beside 20,000 later ones, ended a worker. 200 on 256 shards logged 506 MB
instead of 11.

**Cause.** [The repetition of setup rounds](miscalculated-setup-term-is-committed.md) put all globals of every round into the
release and into each shard's record. A tick has about two rounds per overlapping seed, and the globals have three words per seed.
Jars had the same growth.

**Fix.** A round has only the words that differ from the previous one. Records of format version 3 are still read.

**Test.** `SetupRoundsTest`.

**Cost.** A new encoding of the rounds in format version 4.
