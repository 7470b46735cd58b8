# A slow worker with only standbys set the rate of commits

**Found by** the independent test of the core, by a model.

**Symptom.** A run of one shard on three workers fell from 38 to 0.5 committed ticks per second, for as long as 12 busy processes shared the core of its
standby's worker. A slow link to that worker had the same effect. With `verify = "sampled"`, no commit waits for such a worker.

**Cause.** Commits wait for a standby that keeps advancing. Standbys left only a worker that `LoadMonitor` had found slow, and that reads tick reports, which only primaries send.

**Fix.** `StandbyMonitor` measures the standbys of workers without a primary. One is slow if it has not reached, for 2 s plus six ticks' time, a record that another follower
had at the start, and has meanwhile replayed at under a third of the rate of the uncommitted ticks. Its worker then counts as slow for 60 s.
The lag alone would not do: a standby that has just loaded is far behind on a healthy worker.

`FollowerRule` used to move a slow standby at once, so a heavy shard would have committed unverified ticks while the new one loaded. It now keeps both until
the new one has reached the old one. A wrong verdict therefore costs only CPU time.

The first simulations, with a follower 100 or 200 times slower, did not slow the run. The likely cause is that on a worker without primaries, `BlockedTaskMonitor` offers queued replays to the
disk threads, which the simulation does not slow down with the CPU.

**Test.** `StandbyMonitorTest`, and `SlowStandbyTest` with a slow link and a blocked task; both failed before. On real processes, one run each, the same experiment gave 49 ticks per second before the load,
29 in its first 15 s and 44 afterwards, and every tick was verified.

**Cost.** A third executor of the shard until the replacement has caught up. Without a third replica that has spare memory, commits still follow the slow standby.
