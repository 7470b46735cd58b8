# Recovering heavy shards quickly

[heavy-recovery.md](heavy-recovery.md) has the earlier measurements on a cluster. All figures here are **single trials** of `examples/heavy.toml` on one host: four cores for
all processes, at a load average of 60 to 200 from other jobs. Tick times varied by a factor of ten, so the gaps show mechanisms, not speeds.

## Where the time went

Four shards of 750 MB on five workers, each with the memory for one shard unless stated.

| Observation | Cause |
|---|---|
| A kill with standbys stopped commits for 32 s and 11 s | Commits waited for the next standby, for 10 s plus four times the longest tick. False failures added to it |
| Takeovers replayed from tick 0, after 24,000 and 25,000 ticks | Checkpoints in idle time got 4 MB/s on saturated cores, and a follower downloaded at a sixteenth of the budget |
| A lost disk stopped commits for 181 s | No follower had the memory, and the restarted worker of the previous fault held the only spare memory as a successor |
| Rebuilds stopped the barrier for 16 s and 42 s | They replayed from tick 0 too |

One shard of 3 GB takes 4.5 to 6.2 s to restore from the page cache, and 3.4 to 8 ms per replayed tick. The profile of a tick is flat: no method has over 11%.

## The limit

Let *r* be a shard's execution time as a fraction of the tick, *W* the time to write it within the budget (50 s for 3 GB), and *m* the number of shards that rely on one machine's
spare memory (4 with 1.25 times the state). That machine needs *mW* to renew their checkpoints, so a takeover replays for up to **r m W**, whatever delivers them.
A gap of 20 s needs *r* below 0.08. Nine machines had 0.38; the barrier of 256 should give 0.05 to 0.1, which is an estimate.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Split a shard into 16 parts | Measured batches per tick and 3 GB: 15 KB, and 84 KB more between 16 parts (6.5 times); 20 KB more between 4 parts | Not built. It alone divides *r m W* by 16. But at 9 ms per tick, logs of a quarter of the state fill in 69 s, and three checkpoints take 150 s of the budget. The barrier would have 4,096 shards |
| Delta checkpoints | 207 KB per tick, or 92 MB/s for four shards at 9 ms. A chain as large as the state needs 6 bytes of disk per byte | Not built. They fit the budget only where *r* is small anyway; see [incremental-checkpoints.md](incremental-checkpoints.md) |
| Replay one shard on all cores | At most the core count, 2 to 4 | Not built: every structure of an executor has one writer |
| Restore on all cores | At most 3 s of a gap; a test machine's disk needs 13 s for the file | Not built. Pages of 64-bit values are now copied in bulk: 0.26 to 0.67 s for 400 MB, against 0.28 to 0.89 s, which is within the noise |
| Slow the run until the replay is bounded | About 7 times slower at *r* = 0.38 and 3 GB (calculated) | Rejected: faults are rare |
| A follower keeps its verified state as its checkpoint | Replay of *r m W* / (1 - *m r*), no network, no rebuilds | **Built** as `RotationRule`, where *m r* is under 0.7. Pacing the run for it beyond that would cost about as much as rebuilds do |
| Checkpoint just before a rebuild, and download it at once | A rebuild replays 1.25 intervals instead of up to 2 | **Built**, for the other runs |

## What each change does

| Change | Evidence |
|---|---|
| A commit waits 0.4 s for a heavy standby that is absent or replaying, and then follows three quarters of its rate | With standbys: gaps of 0.79 s at a pause and 0.55 s at a kill, and 0.58 s at a kill of a 3 GB primary (`stride = 20000`). `verified_tick` caught up 12 s after the pause |
| `SpareRule`, and the spare downloads at the full budget | A kill replayed 5,200 ticks in 13 s, without a copy |
| `RotationRule` | Four shards of 190 MB, `stride = 10000`, and a coordinator under `-Xint` for a slow barrier: ticks were verified without a gap, and a kill cost 0.93 s. The first round was too slow to prevent one rebuild of 2 s |
| `TransferPriority.Blocking` | Unit test only |
| A write that takes four times its paced duration is repeated at a higher priority | Not measured by itself, and no test covers it: simulated writes are atomic |
| A primary starts no checkpoint while its last one is downloaded; logs are limited to an eighth of the state | Peak disk of 4.5 bytes per byte of state without standbys, and 3.1 with them after five minutes, which is before a steady state. 5.1 at 190 MB |
| `DrainedExecutors`, and rebuilds wait eight intervals for standbys that are being copied | A drain of four of eight workers: longest gap 46 s without either, 23 s with the first, 1.6 s with both |

Each test of `HeavyRecoveryTest` but the seed sweep fails without its mechanism. Two of the runs end with the digest of `SignalAuditDigest`, which uses no engine, and
three runs at 750 MB agree with each other on all common ticks.

## Misses

- **A second fault before the first is repaired.** A lost disk 25 s after a killed worker's return cost 72 s without standbys: 15 s for a copy, 16 s of replay, and the 40 s below.
  With standbys it cost 32 s, 40 s after the return, because the new standby was still replaying. A lost disk was not measured alone.
- **Rebuilds remain where *r* is large**: gaps of 16 s and 7 s, and 19 s and 5 s, in one run at 750 MB, with an interval of 75 s. There are two each because one shard's rebuild started late.
- **3 GB without a standby** was not measured, nor the p99 with and without checkpoints, which the load made meaningless.
- **A model that rewrites all of its state** (`stride = 1`, `history_words = 127`, two shards of 200 MB) survives a kill and a lost disk, with gaps of 15 s and 43 s that include rebuilds of 12 s or more. Its logs reach eight
  times the state, and the disk fifteen times, since no checkpoint is installed between two rebuilds.

## Wrong guesses

- A timeout of 0.4 s plus four times the longest tick seemed short. The tick of a takeover includes its replay, and commits stopped for another 40 s. It now uses the shortest tick.
- Exchanging a primary with its standby seemed free. It moves the spare memory, so three other shards were copied again. The balancer now counts those copies.
- Fewer signals did not make *r* small at 3 GB: with a twentieth of them, the spare still did not rotate at 2.3 ms per tick.
