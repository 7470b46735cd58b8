# Few and punctual primaries

## Problem

With a fifth of the main job's work, a tick of 0.3.0 still took 26 ms on 32 machines, and a C program without any work 25 ms: each tick waits
for the machine whose host is busiest. On the 8 most punctual machines that program took 6 to 10 ms, on the best 16 it took 12 to 17, and on the 8 latest 19 to 21.
The plan was to put the primaries on 8 to 16 punctual machines, and the standbys and logs on the others.

**That pays only for light ticks and rare failures.** The main job's executors take 340 to 400 core-ms per tick, not the expected 150, and every tick is
executed twice. What it needed was to take the few late machines off the barrier, and to balance the standbys.

Real figures below are single runs on 32 machines of 2 cores, on clusters whose hosts differed. They show mechanisms; their differences are no controlled comparison.

## Lateness

Reports measure only machines that have primaries, and stolen time is not available everywhere. So every worker measures how late a timer of
its event loop fires: 50 times a second with a run, 10 times without. It ranked the machines about as their stolen time did. It also predicts their speed, which I had not expected:

| Lateness, ms | 0.15 | 0.3 | 0.5 | 1.1 | 1.4 to 2.2 | 2.5 |
|---|--:|--:|--:|--:|--:|--:|
| ns per unit of work | 10 | 13 | 16 | 20 to 25 | 23 to 29 | 31 to 45 |

So a machine without primaries is assumed to be slower by `1 + lateness / 1.1 ms`.

## The model

A host stalls a machine rarely and for long. If stalls are exponential with a mean d, and a tick wakes each machine twice, the longest is about
`d ln(1 + 2 L / d)`, where L is the sum of the machines' lateness. `TickModel` takes d = 6 ms, and adds 2 ms and 0.15 ms per machine. For `floor` that gave 19.5, 9.5 and 5.4 ms
on 32, 16 and 8 machines, with a guessed L, against a measured 15.5, 11.2 and 4.2. The other terms came from traces:

- 85% of the event kernel's time is early work, which overlaps the barrier. The first model added the two.
- The standbys limit the rate too, and a group's standbys are on one machine, however many are idle.
- A failure costs a concentrated run about 250 ms per shard of the group. `floor` on 16 machines took 17 ms per tick between pauses and 30 with them.
  At the rate of the standard faults, a run therefore stays on all machines.

## Wrong guesses

**Closed groups of four machines for the graph files** (commits 6eb587a5 to 26d02c4a). A graph file has 28 MB, and a machine spends 10 ms of CPU time per MB. With each file on three machines of a
group, any two have all of them, so half of the machines need no copy and a takeover stays in its group. I preferred that to groups of three (one count only, and no spare after a pause)
and to a ring (a takeover adds a machine). But a run on all machines then puts a paused worker's 13 to 18 primaries and as many new standbys on three others.

| Main job with pauses, less the time in transit | Tick, ms | Longest commit gap, s |
|---|---|---|
| Closed groups | 21.8, 23.2 | 5.6, 3.4 |
| **The 128 overlapping sets** | 20.4 | 1.9 |

The replay agreed, by 1 to 7% for 300 and 700 core-ms. Concentration now copies about 600 files in the background instead of 200.

**Starting on half of the machines.** With two executions, half seemed nearly right for any work. But the first 30 ticks take 3,000 to 5,000 core-ms in new JVMs. The planner believed that,
spread the run, and concentrated it again 6 s later; the first 100 ticks took 194 ms each against 101, and the whole run 41 against 31. Runs now start on all but [the late machines](late-machines.md), and the
measurements of the first 100 ticks are discarded. `floor` went from 16 machines to 8, 16 and 8 within 15 s, until changes of the number had to be 10 s apart.

**That balancing primaries balances machines.** A handover makes the old primary the standby, so standbys piled up on the slowest machines, and a lagging standby precedes its
worker's primaries. In one trace, two machines with 2 or 3 primaries and 15 and 19 standbys were last in 47% of the ticks. `StandbyBalance` now moves them.

**That a late machine would lose its last shards by itself.** One with 38% stolen time kept three for a minute, and was last in 18% of the ticks: a copy did not pay within the
balancer's 5 s. Lateness now counts 15 times, and for 30 s.

## What each part gains

Modelled by `simulation/trace`, whose replay now has stalls, early work and the CPU time of standbys and copies, but no reserves. Means of four seeds; median lateness 0.4 ms.

| | 300 core-ms with pauses: ms per tick, migrations | 40 core-ms without pauses |
|---|---|---|
| All | 28.6, 305 | 15.7, 411 |
| Without moving standbys | 40.0, 322 | 13.7, 367 |
| Without lateness in the balancer | 28.9, 188 | 14.8, 334 |
| None of it, as in 0.3.0 | 46.4, 352 | 22.4, 138 |

The runs have 6,000 and 12,000 ticks. In this model, light standbys are better left beside primaries, since it charges their moves but not their interference.
Three times the cost per move took the first column from 29.8 ms and 371 migrations to 28.2 and 266, and six times to 28.8 and 210; large runs use four times.

On real machines, `floor` without faults took 8 to 13 ms on 16 machines and 7.5 ms on 8. On one overloaded host, 16 workers with 400,000 people went from 44 to 54 ms (median) on all to 11 to 18 on four,
while the JIT compilers were also finishing.

## Copies after a pause

Ticks took 40 to 60 ms instead of 22 for 1.3 s, from 1.5 s after each pause: about 22 replacements fetched their graph files at full speed. They now fetch at 10 MB/s, from
holders without primaries where there are any. Before, replacements did without the file, and the next pause waited for it.

In a whole main job with `per_tick` (commit 7b325ba1, 688 core-ms per tick), ticks then took 35 to 38 ms in that interval and 34 before the pause. The job
took 733 s and made 642 migrations, against 985 s and 1,477 for 0.3.0 on other machines. It includes the release's other changes.

## Not solved

- The pool starts from the graph's size, because admission reserves machines before any tick is measured. It grows with the measured work, but never shrinks.
- A pool under 16 machines, heavy shards and dense models are placed as before.
- Two concentrated runs on the same machines choose the same ones for their primaries.
