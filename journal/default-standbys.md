# Standbys by default

This is the design of release 0.3.0. [One verification policy](verification-policy.md) has since closed its gaps.

## The problem

A built-in model [committed a miscalculated tick](bugs/k3-miscalculation-is-committed.md) unless its scenario had `verify = "all"`. Only a second
execution before the commit can find a wrong computation. The default had to get one, without stopping any run that fitted before.

## Options

| Option | Verdict |
|---|---|
| `"all"` as the default | Rejected. It reserves twice the memory, and pauses on one machine |
| `"replay"`, as for jars | Rejected. Its first difference fails the run, and without spare memory it rebuilds each shard every few seconds, on the same CPU |
| Standbys in spare memory; commits wait only for those that have caught up | Rejected. Every takeover consumes a standby, so every killed worker would let ticks through. A standby as fast as its primary might never catch up |
| The same; commits wait for every placed standby | Rejected. A 3 GB shard would stop commits for minutes after each takeover, and a blocked standby for good |
| The same, with a timeout and then half of the standby's rate | Chosen, as `verify = "standby"` |

Only the last was built; the others were rejected on the earlier measurements of [jars](jar-replay.md) and [heavy shards](heavy-recovery.md).

## Decisions

**Waiting.** `StandbyRule` waits for each shard that has an executor on a second machine, also while that loads or its worker is expected
back. The timeout is 10 s plus four times the longest compute time in the window. A light shard is rebuilt well within it. Afterwards
commits advance by one tick for every two that the standby replays, so it catches up within twice its backlog. Time counts only while
the run could commit, so a long pause uses up no timeout.

**A difference** in an uncommitted tick discards the uncommitted ticks at once. `"all"` first replays again from the files, to spare
the primaries. Here that would be wrong: during the replay the standby may time out or yield its memory, and the tick that it
disputes would be committed. The discard counts as corruption, which allows 21 attempts instead of 2, so that a CPU that errs now
and then fails no run. One that errs in every attempt still does; the reason names both workers, since nothing says which is wrong.

**`verified_tick`** used to follow from the mode. Each commit now says how many of its ticks two machines have executed, the run keeps the
unbroken count, and a fork inherits it. It does not resume after a gap. A late standby does replay the gap, but only if its
checkpoint precedes it, and tracking that across coordinators did not seem worth the risk of a false claim. Events show the gaps.

**Memory.** Admission is unchanged. A standby leaves as soon as it does not fit, so no commit waits for one that its worker refuses, and
two runs cannot overcommit a machine for long. Three things that used spare memory needed more:

- A primary on a drained worker moved only into spare memory, which standbys now fill, so a drain would have lasted until the run's end. It now
  displaces its own run's standbys, also for jars, and `Activity.awaitsMemory` makes those of other runs yield.
- Executors keep objects on the heap for each field. A worker refuses standbys unless all of the run's executors fit there.
- Migrations for balance still need spare memory or the shard's standby. That costs only speed.

**Slow workers.** Primaries leave a slow worker, but its standbys would have set the rate of commits. They move to another member at three
times the median execution time. A worker without primaries [needs its own measurement](bugs/slow-standby-sets-commit-rate.md).

**Compatibility.** The mode is part of the stored scenario, and no digest depends on it. Format versions 1 to 3 stored `"sampled"` whether or not
the user chose it, so their runs keep it and their forks get the default. The manifests of new results say `"standby"`, also after a local run,
which executes once. Request ids and sweep directories are bound to the stored scenario, which format version 4 changes anyway.

## Wrong guesses

- A test expected a second run to displace the standbys of a paused one on full workers, and saw a pre-emption. Standbys were not the cause:
  admission fills only 85% of the memory.
- The simulation's first check of `verified_tick` took every tick with exactly one execution for a violation, and failed in 3 of 1,000 seeds. In each, a bit
  flip had woken a sleeping shard in a tick that was then discarded. The check now asks a run without a cluster which shards execute.
- The worker's `isStandby` includes successors. The first version of the heap check would have refused migrations too.

## Measurements

`endemic`, 6 million people in 16 shards, 2,000 ticks after a run of 100, on a local cluster of four workers with two threads each, on 8 idle
AMD EPYC cores, alternating:

| Default | Seconds | Compute time per tick, ms |
|---|---|---|
| Before, `"sampled"` | 33.6, 28.1, 31.1 | 13.3, 11.3, 12.2 |
| `"standby"` | 51.2, 47.9, 49.5 | 22.6, 21.0, 21.6 |

The medians differ by a factor of 1.59, as for `"all"`. Every tick was verified. Heavy shards and real machines were not measured.

Dense `signal-audit` with `history_words = 32`, 600,000 people in 2 shards, on four workers that shared four cores, committed 0.7 ticks per second. In one trial, a primary's worker was paused for 30 s.
Its standby took over after 0.25 s and the barrier lost 5.7 s, but the next commit came after 15.9 s, with the next standby. Every tick was verified. A shorter wait would commit
unverified ticks, so it stays. The same holds for the wait for standbys on capacity that joins.

In the simulation, 750 seeds with random faults passed, and 750 more of which 731 reached an injected miscalculation. None failed a run or entered
`verified_tick`. In 94 it was committed after an event had announced a missing standby; the seeds include single machines and scarce memory.

On real processes, a Java agent flipped one bit of a sum in `signal-audit` three times, and a worker was killed afterwards. With the default, each flip was a
`corruption` event, `verified_tick` reached 3,000, and the run matched the reference engine. With `"sampled"` the run completed, and differed from tick 806 on.
