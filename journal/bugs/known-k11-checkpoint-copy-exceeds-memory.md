# The old values of a checkpoint exceeded a worker's memory

**Found by** the independent test of sharing, by a model.

**Symptom** A worker with `--memory 800M` and one shard of 573 MB reached 1,319 MiB while it wrote a checkpoint. In an earlier
measurement the kernel had killed a worker at 7.9 GB.

**Cause** A capture keeps the old value of everything that ticks change before it is written, and no budget covered that memory.

**Fix** Before each tick of a heavy shard with an open capture, `CaptureThrottle` asks the executor what the capture may need
after that tick, judging by the last tick's number of writes. If that exceeds the capture's share of the free memory, which is at
least 64 MiB, the tick waits while the write frees pages. The same case then peaked at 954 MiB.

That estimate is too low for a tick that writes far more than the one before, and for a slice of a replay. So the write barrier
enforces the share, plus 32 MiB: beyond it, it aborts the capture and frees its memory. The executor's next capture assumes that
every tick rewrites everything, so it cannot be aborted, and the log cannot fill the disk. The process of a jar that rewrites
512 MB every 200 ticks peaked at 1,068 MiB before and at 679 MiB after. With a rewrite every 700 ticks, one of them during a snapshot, it peaked at 823 MiB. Each was measured once.

Blocking in the write barrier would hold a compute thread that other runs need. Always assuming the worst would stop a shard with
few writes for most of each checkpoint, which is up to 47 s for 3 GB at the default budget.

**Test** `CheckpointResourcesTest.executesTicksDuringCaptureOnlyIfOldValuesFit`, `CaptureTest.estimatesOldValuesOfNextTick` and
`abortsCaptureAtSuddenRewriteAndAssumesOneForTheNext`.

**Cost** On a worker with little free memory, the run slows down during each checkpoint. A model that rewrites its whole state in
every tick stops until most of the checkpoint is written. A snapshot [always assumes the worst](requested-snapshot-aborted-without-fault.md).
