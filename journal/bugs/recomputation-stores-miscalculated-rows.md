# A recomputation stored rows that it had miscalculated

**Found by** a review of the default standbys and of stored data, by a model.

**Symptom.** In the simulation, a repair of lost output parts omitted one shard's rows of one tick. Its parts replaced the lost ones
without an event. A jar with `verify = "sampled"` could likewise get other rows, and a fork could start from a snapshot with wrong signals.

**Cause.** A recomputation is executed once, and was compared by digests and counters. Neither covers output rows, nor the signals of its last tick.

**Fix.** A tick's summary has 32 bits of a hash of the shards' log positions, which cover both, and `findMismatch` compares it. A first
difference repeats the recomputation, and a second marks the tick suspect, as for digests.

Standbys for recomputations were rejected: they double the CPU time, and help neither on one machine, nor without spare memory, nor
against a jar that reproduces other rows. A hash in each output part was rejected because forks and repairs change the parts' ranges.

Appending the hash changed the bytes of history blobs, and a lost one is restored only from identical bytes. Summaries without hashes are therefore still
written as in format version 2.

Runs of earlier releases, and their forks, get no hash. None was stored for their ticks, and each position depends on all earlier ones.

One miscalculation in the recomputation of a jar with `verify = "replay"` still marked a right tick suspect, which was [fixed later](one-recomputation-withdraws-replayed-ticks.md).

**Test.** `RecomputedRowsTest`, and `OffloadingTest.encodesTicksWithoutPositionHashesAsFormatVersionTwo`. With three machines, the repair was
right without the fix too.

**Cost.** About 5 bytes per tick in the commit log and in history blobs. An export of a sampled jar whose rows or signals alone are irreproducible now marks the tick suspect.
