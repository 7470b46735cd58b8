# Without a standby, a miscalculated tick was committed

**Found by** the simulation of the [default standbys](../default-standbys.md).

**Symptom.** On one machine, without spare memory on a second, or after a standby's timeout, a faulty CPU's wrong tick of a
built-in model is committed. It lies beyond `verified_tick`, and a `verification` event precedes it.

**Cause.** Only a second execution reveals it, and the default waits for none that cannot be placed.

**Fix.** A local replay for each shard without a standby, whose heap yields to any primary, with a timeout after which ticks are verified
afterwards; see [one verification policy](../verification-policy.md). The rest of this note is the trial that preceded it.

A replay on the same worker, [rejected at first](../default-standbys.md#options), was then tried. Three conditions change from `replaysAll` to `replaysAll || prefersStandbys`: the
second program in `RunInputs`, and the commit rule and `localReplayShards` in `RunCoordinator`. It finds the transient error of the test below. It was not merged, because it stopped
runs that complete today, and so broke the guarantee that a run [fits wherever it fits with `"sampled"`](../../docs/guarantees.md#second-execution).
Three cases of `ExecutorHeapLimitTest` failed with it: two runs never ended, and one was suspended for a run of lower priority.

Simulated seconds until the last commit, and in parentheses the longest commit gap, for one seed:

| Case | Without the replay | With it |
|---|---|---|
| One machine, spare memory and heap | 10.1 (0.2) | 10.3 (0.2) |
| One machine, spare memory, the executors take 90% of their heap limit | 10.1 (0.2) | `PAUSED` at tick 22 of 238, no commit for 60 s |
| Three machines, spare memory, the executors take 98% of their heap limit | 10.2 (0.2) | `PAUSED` at tick 19 of 238, no commit for 60 s |
| One machine, no spare memory | 10.2 (0.2) | 14.5 (0.7) |
| Three machines, no spare memory | 10.4 (0.2) | 15.5 (0.7) |
| Three machines, no standby fits after a kill | 10.4 (0.9) | 15.1 (0.8) |
| Three machines, no standby fits after a pause | 11.2 (1.6) | 17.0 (1.6) |
| Two machines, the standby is blocked | 11.1 (10.2) | 16.6 (14.1) |
| Heavy shards with standbys, a kill | 15.5 (0.3) | 15.5 (0.3) |

`DefaultStandbyTest`, `SlowStandbyTest`, `StandbyYieldTest`, `MiscalculatingWorkerTest`, `SingleDifferenceTest`, `HeavyRebuildTest`, `HeavyRepairTest`, `TimeLostTest` and the rest of
`MiscalculationTest` pass. An untrusted machine's own replay does not suffice for a commit, and a local replay does not advance `verified_tick`. The `verification` event still says "after one execution".

On real processes: `endemic`, 500,000 people in 6 shards, 400 ticks, alternating, on four cores that other tests shared, at a load average of 70 to 113 on 32 cores. The times
are therefore rough. Each run without a pause was the first of its cluster. All 24 runs completed with the same final digest.

| Cluster | Seconds without the replay | With it | Longest commit gap without | With it |
|---|---|---|---|---|
| One machine, spare memory | 9.5, 11.4, 8.3 | 9.6, 7.6, 11.5 | 1.0, 0.2, 0.3 | 1.1, 0.3, 0.3 |
| One machine, spare memory, a worker paused for 10 s | 14.4, 12.8, 14.5 | 14.2, 14.9, 14.9 | 10.0, 10.0, 10.1 | 10.2, 10.1, 10.1 |
| Three machines, no spare memory | 34.3, 24.4, 16.1 | 38.7, 63.4, 31.2 | 0.8, 0.4, 0.3 | 1.9, 1.7, 1.3 |
| Three machines, no spare memory, a worker paused for 10 s | 21.2, 28.1, 18.7 | 27.1, 31.8, 24.6 | 9.9, 10.1, 10.1 | 10.2, 10.1, 9.7 |

Heavy shards without spare memory, which the replay would rebuild again and again, were not measured.

**A restriction to one machine with spare memory** is not safe either: the second row of the first table is such a cluster. Also, where the executors of a paused run take 42% of the heap limit,
a second run starts beside it today, and suspends it with the replay. In these trials, `ShardLoader` requested a local replay's heap
as that of a required executor. [A later fix](export-of-old-runs-fork-hangs-on-heap.md) made it optional, after which `ExecutorHeapLimitTest` passes with the change; nothing else was repeated.
It was still not merged, because that heap did not yield to a later run, commits waited without a timeout, and heavy shards were untested.
No replay on one CPU can reveal an error that recurs in both executions.

**Test.** `MiscalculationTest.commitsNoMiscalculatedTickWithoutAStandby` was an expected failure until then.

**Cost.** A second execution; see the same entry.
