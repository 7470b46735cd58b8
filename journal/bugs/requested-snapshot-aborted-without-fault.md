# A requested snapshot was aborted without a fault

**Found by** the independent test of the fixes to workers' memory, by a model.

**Symptom** A jar with `verify = "sampled"` and one shard of 200 MB ran on a worker with little free memory, and rewrote its state
two ticks after each of its `snapshot_ticks`. Neither snapshot existed after the run had completed, and nothing reported that.

**Cause** The [limit on a capture's old values](known-k11-checkpoint-copy-exceeds-memory.md) aborted snapshots as well as checkpoints.
A checkpoint can be taken at a later tick, but a snapshot cannot, and the leader recomputes one only for a reproducible run.

**Fix** The estimate for a snapshot assumes that the next tick writes every value. Ticks therefore wait until the unwritten state
fits into the limit, which no tick can then exceed. A snapshot also no longer makes the executor forget an aborted checkpoint;
with snapshots between them, every checkpoint could have been aborted.

**Test** `CaptureTest.assumesSuddenRewriteDuringSnapshot` and `abortsCaptureAtSuddenRewriteAndAssumesOneForTheNext`.

**Cost** On a worker whose free memory is less than a heavy shard, the run waits during each snapshot, automatic ones included, until
the difference is written within the checkpoint budget.
