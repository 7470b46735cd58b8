# Pre-emptions and unrelated faults failed a correct run

**Found by** a review of the run's state machine, by a model.

**Symptom** After 20 pre-emptions at one committed tick, the first bit flip failed the run. Two transient faults in different
shards or ticks also failed it, if the first one's tick was still uncommitted.

**Cause** `applyDiscard` counted every discard, and `applyFault` knew neither the shard nor compared the tick.

**Fix** From format version 4, only discards for corrupt memory count toward the 21 attempts. A pre-emption stores the fault tick
-2, since -1 equals the committed tick before tick 0. A fault recurs if its shard and tick do. A model that throws in many shards
could then take hundreds of attempts, so a third fault in one tick, or a fifth among the uncommitted ticks, fails the run too.

**Test** `DiscardTicksTest`.

**Cost** A model that throws in several shards may be executed three times instead of twice.
