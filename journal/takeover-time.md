# The replay of a takeover

## Problem

On 32 machines the median commit gap at a pause was 0.39 to 0.41 s, with a goal of 0.25. Log lines in a local cluster showed
10 to 20 ms for a restore on a free core, 2 to 4 ms for most first ticks, and 100 to 350 ms of replay. The takeover ends when
the shard with the oldest checkpoint has caught up.

## Options

| Option | Verdict |
|---|---|
| Followers execute the log to keep their own checkpoints current | Not built: it doubles the executors' CPU time, which bounds the tick |
| A checkpoint after 100 ms of execution instead of 250 | Rejected; see below |
| **The light shards of a worker checkpoint in rounds** | Chosen. The oldest of eight staggered checkpoints is nearly a whole interval old, and that of a round half an interval on average. Small shards are checkpointed somewhat more often |
| **No turn for a follower that cannot take over** | Chosen. The followers downloaded checkpoints in turn, and substitutes and paused followers took turns too |
| Both followers download every checkpoint (6f13962) | Reverted; see below |
| **An interval that grows with the checkpoint's size** | Chosen, although it lengthens takeovers |

Two smaller changes shorten the time from the replay to the commit. The first tick that a new primary executes is verified and
sent at once, and a log that was idle may be synced twice in succession. A successor gets each record at once, so a handover
executes at most a tick or two again. A returning worker no longer builds an executor on a replica that is about to be replaced.

## Measurements

Main job, a pause every 300 ticks, one run each. The builds also differ in the engine, the planner and thread priorities, so no
change was measured alone except the interval.

| Build | Pauses | Longest replay of a takeover, median ticks | Gap: median, worst |
|---|--:|--:|---|
| 9051c80 | 16 | 128; 113 if the fresher follower had been chosen | 0.39 s, 1.15 s |
| 2ef62b9: rounds, no turn for substitutes | 13 | 59 | 0.28 s, 0.44 s |
| The same with 100 ms | 13 | | 0.26 s, 0.60 s |

The shorter interval took 145.6 s for 4,000 ticks against 142.4, and gained almost nothing. At 250 ms, checkpoints already cost
a tenth of the executors' CPU time.

Four local workers with four shards each did not show the gain of rounds: median gaps of 0.31 and 0.33 s without them, and 0.43
and 0.40 s with them, at eight pauses per run. The fresher checkpoint was younger (109 ticks against 128), but with three
workers left, the planner mostly had to choose the other follower (174 against 152). With every checkpoint on both followers,
the median was 0.29 s.

## The cost of fresher checkpoints

We estimated that sending to both followers adds 45 KB per worker and tick. On the real machines, checkpoints then were 163 KB,
36% of a worker's traffic: rounds and slow tasks had shortened the interval to 57 ticks, not the 110 that we assumed. In
`realistic` a worker sent 4.5 MB per tick, and ticks took 140 ms. Its checkpoints hold 0.7 MB of state and, in a local run, 3 to
11 MB of unsealed output rows.

Followers take turns again, and the interval is Young's: the square root of a checkpoint's cost, at 40 ns per byte, times 8 s
between faults. The size counts the rows that are unsealed now, so checkpoints tend to follow a seal. By calculation that is
410 ms and under a third of those bytes for the main job. This trades the goal for the commit gap against the wall time.

Leaving the rows out of checkpoints was not built. A checkpoint could then replace the log only after the next seal.

## The plan at a suspicion

In a trace of four pauses, the plan that starts the candidates took 16 to 81 ms on the compute thread, and the plan after the failure 5 to 7 ms on
the event loop. The first now uses the event loop too. It was measured only together with the changes of [worker-overhead.md](worker-overhead.md):
3,000 ticks with nine pauses, alternately, on new processes.

| | Wall time, s | Median gap, s | Worst gap, s |
|---|---|---|---|
| Before | 104.7, 108.6, 107.3 | 0.36, 0.44, 0.32 | 1.17, 0.93, 0.79 |
| After | 104.5, 106.6, 111.6 | 0.31, 0.26, 0.25 | 1.33, 0.76, 0.90 |

The wall time and the worst gap did not change. Three gaps of a second or more had replays of 125 to 255 ticks, with two shards on some workers.

## A restarted worker

The longest gap of one whole main job was 2.62 s; the next was 0.92 s. A worker that had restarted 9 s earlier, and had executed
nothing since, took over two of the paused worker's 16 shards with 52 and 86 ticks to replay, in a JVM without compiled code.
The planner still used the speed of its previous process. A restart now discards that speed, and a takeover by an unmeasured worker
scores 0.5 s more, which is below the second that a new member costs. Migrations and standbys are unaffected, since they replay in the
background and so warm the JVM. The case arises about once per run, so its gain was not measured alone.
