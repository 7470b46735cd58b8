# Repairing heavy replicas

All figures are from `heavy` (a) on 32 machines of 2 cores; [measurements-0.1.0-heavy.md](measurements-0.1.0-heavy.md) has the
method. A dead machine held about 25 replicas, each with 100 MB of state, a graph file and up to 64 MB of log. All runs
used one seed, for which the expected digests were known.

## Problem

During repairs, the p99 tick time was 1.25 times that without checkpoint traffic after one death, and 2.13 times after
three; the goal is 1.2. The busiest machine wrote 114 MB/s against a budget of 67.

## Defects

| Observation | Cause | Change, and its result |
|---|---|---|
| 22 of 24 replicas were still missing 30 s after a death (with the throttle; 10 of 27 without it) | New replicas went to the workers with the fewest, so a few empty ones received nearly all | Prefer workers with the fewest pending repairs. In the next run without the throttle, none was missing 21 s after the first death |
| 114 MB/s | New replicas fetched graph files outside the budget | Charged to it. The peak was still 124 MB/s, so this was not the only cause |
| The remaining peaks came 43 s after each death | The blob catalog restores its own three copies of a graph file after 40 s, without pacing | Paced too; at most 64.5 MB/s in nine runs |

The first row was measured with traffic switched off for a third of the time.

## Options

Each run kills three workers 30 s apart, and measures for 108 s from the first death. In the 30 s before it, the p99 was
109 to 163 ms.

| Transfers | Mean tick | p99 | Median download | Mean time of a shard below three replicas |
|---|--:|--:|--:|--:|
| Unthrottled, chunks of 512 KiB | 63 ms | 206 ms | 6.0 s | 9 s |
| Unthrottled, chunks of 2 MiB, two runs | 79, 59 ms | 213, 172 ms | 5.3, 4.7 s | 8 s |
| Throttled | 68 ms | 146 ms | 11.9 s | 20 s |

We expected an unthrottled download to take 2 s, the budget's limit, and blamed the round trip per chunk. Chunks four
times as large gained little, so that guess was wrong, and they were dropped.

The throttle stretches each file over at least 10 s, and sends a lagging follower eight log records per committed tick. A
fixed byte rate for the log was rejected, because a workload that logs faster would never catch up. For the same reason,
a repair's third checkpoint download is not throttled. Neither is a checkpoint that needs over a quarter of the budget to
arrive in 10 s, about 150 MB by default, so the 3 GB of (b) are copied as fast as before; (b) was not measured again. In
one exploratory run, a fixed 4 MB/s left the tick time unchanged, but it needs 25 s for the checkpoint alone.

With traffic switched off for 2 s in every 6, in the order of the runs:

| Transfers | p99 without, with traffic | Ratio | Commit gaps at the three deaths |
|---|--:|--:|--:|
| Throttled, on restarted JVMs (*) | 169, 267 ms | 1.58 | 0.9, 5.8, 18.6 s |
| Unthrottled (*) | 126, 229 ms | 1.82 | under 0.5, 6.3, under 0.5 s |
| Throttled | 146, 144 ms | 0.99 | 0.8, 1.0, 0.8 s |
| Unthrottled | 143, 180 ms | 1.26 | under 0.5, 2.5, 1.7 s |
| Throttled | 118, 140 ms | 1.19 | under 0.5, 7.6, 6.9 s |
| Unthrottled | 171, 211 ms | 1.23 | 2.8, under 0.5, under 0.5 s |
| Throttled | 122, 155 ms | 1.27 | under 0.5, 0.8, 12.8 s |

(*) Before the blob catalog's repairs were paced. Switching prolongs every repair by half, and so overstates the gaps.

## Decision

The throttle is on. Over the last five runs it lowers the ratio from 1.33 to 1.12. It does not shorten a run, since the
same bytes are moved, and it has a price: a shard stays at two replicas twice as long, and its new standby starts later.
In the nine runs with all three defects fixed, 4 of 12 deaths cost over 3 s with the throttle, and 1 of 15 (14.5 s) without it.
All five followed another death within 60 s. No result is at risk, because a commit needs two replicas either way. Where
machines die that often, unthrottled repairs are the better design.

Some long gaps occur either way: on saturated machines, a new standby at low priority may not have caught up a minute
later. Raising its priority was not tried.
