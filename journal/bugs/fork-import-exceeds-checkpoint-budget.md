# A fork's first checkpoints ignored the budget

**Found by** the independent test of the core, by a model.

**Symptom** Three forks wrote 93 MiB of checkpoints in 6 s on a machine with `--checkpoint-budget 4M`.

**Cause** A start from a snapshot copied all of a worker's shards to checkpoint files at once, without pacing. The fetch of the
snapshot was not paced either.

**Fix** Both are charged to the budget. A run imports about 4 MiB or one shard at a time, and a large shard on the background
lane, because a paced write holds its thread.

**Test** `CheckpointResourcesTest.chargesFirstCheckpointsOfForkToBudget`.

**Cost** A fork, export or recovery that starts from a snapshot waits for its state at the budget's rate: by calculation, 18 s per
GiB and machine by default, and twice that if the machine must fetch the snapshot.
