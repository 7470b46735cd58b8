# Rebuilding placement

## Problem

The main job of 0.1.0 made 1,160 migrations under the standard fault load, and its last worker computed 1.5 times as long
as the mean. Placement was five rankings, four penalties and 15 sites that changed roles on objects which the barrier
and the commit rule shared. No policy could be tried without 36 machines.

## Structure

The barrier now gets an immutable routing, and the commit rule a list of confirmations. The planner is a function from a
view and a placement to a placement; each of its rules maps one shard's assignment to the next. That purity paid twice:
traces can be replayed against the production planner, and plans can be computed on another thread.

I expected the package to shrink. It grew from 4,006 lines to about 5,900: the views and the small records cost more lines than
the merged heuristics saved, and racks, suspension, placement differences and the trace are new.

## What the first real trace showed

32 machines of 2 cores, commit 9765178, 4,000 ticks with pauses; one run. **That commit was no faster than 0.1.0.** From tick
2,200 on, nearly every worker's mean time from release to report lay between 15 and 19 ms, with 4 to 15 shards each. Yet a
tick took 38 ms. By what delayed the last worker, the difference was:

| Cause | ms per tick |
|---|--:|
| All of its tasks were slow | 5.0 |
| Two tasks were stretched, as when both cores stop | 4.5 |
| One task was stretched | 4.2 |
| Takeovers and handovers | 2.7 |
| Transit of the release or the report | 2.0 |
| A frame that the fetch timer of 100 ms recovered | 1.2 |
| Other late frames | 1.1 |

So the ratio of the last worker to the mean, which I had taken for imbalance, is mostly noise that hits another worker in
each tick. The autocovariance of a worker's log speed falls from 0.062 to 0.031 after one tick, 0.012 after 10 and 0.004
after 100. Stretched tasks were hardly more frequent around the shard's checkpoints, and not at all on workers that
replayed in the background. Placement can only equalise the means and otherwise stay out of the way.

## Migrations

The balancer minimises a norm of the workers' estimated tick times, and takes a move if its relative gain over a horizon
exceeds its cost. A returned worker does not take its own shards back. It gets those of its replicas that now help most,
so the moves that it needs anyway also correct the drift. Successors are promoted in groups, because a handover stalled
one tick by about 40 ms, against a mean group of 6.5 shards.

Modelled ms per tick and migrations, from `simulation/trace`. With the first row's policy, the replay made 455 migrations
and the real run 472.

| Half-life of speeds | Exponent | Horizon | Real trace | Synthetic main job, 8,000 ticks |
|--:|--:|--:|---|---|
| 3 s | 10 | 8 s | 41.7, 455 | 18.2, 189 |
| No migrations | | | 48.0, 0 | |
| 3 s | 30 | 8 s | 42.9, 628 | |
| 3 s | 10 | 24 s | 42.4, 685 | |
| 3 s | 10 | 3 s | 41.3, 249 | 18.5, 115 |
| 3 s | 5 | 8 s | 41.5, 337 | 18.4, 140 |
| 3 s | 3 | 8 s | 41.5, 243 | 18.6, 124 |
| 8 s | 10 | 8 s | 41.3, 267 | 18.3, 187 |
| 8 s | 10 | 3 s | 41.3, 184 | 18.7, 106 |
| 20 s | 10 | 8 s | 41.6, 227 | 18.5, 168 |

The synthetic load favoured eager policies, and the first defaults came from it. Real speeds fluctuate for a few seconds,
so those defaults chased noise. They are now 8 s, 6 and 5 s. Weighting each worker's slow ticks more, by the third or
sixth power mean, changed the replays of three traces by under 1% either way, and was dropped. A few workers are last in
most ticks of any few seconds, but having been last in 300 ticks correlates only 0.1 to 0.2 with being last in the next 200.

With `realistic`, whose ticks took 145 ms, a handover cost a whole tick too, so the costs now grow with the tick time. In
the replay of that trace, migrations fell from 504 to 238 and the tick from 181 to 175 ms. The replay has since charged
one mean tick per handover; the table above charged 25 ms.

The model of a worker's time schedules whole shards on its cores, averaged with perfectly divisible work. Its gain was
not measured by itself. The former rule for stragglers is gone: time that a worker's executors do not explain is a term
of its estimate, so the same descent empties a worker that stalls.

Two faults of the first version: it started migrations during a takeover, whose handover voided the new primaries'
requests for batches (one tick of 0.82 s); and with tiny shards the fixed latency hid every gain, so a worker that
joined stayed idle.

## Takeovers

A poll that is unanswered for 30 ms makes followers replay, and the decision at 120 ms then costs nothing more. In the
trace, suspicion came a median of 80 ms after the worker's last report and the decision 180 ms after it, so the replay
starts 100 ms earlier. The stalled tick ended after 280 to 740 ms, set by the oldest of about ten checkpoints, and its
commit took another 100 to 230 ms.

With the workers' changes and those below (commit 2ef62b9), the longest commit gap at 13 pauses had a median of 0.26 s and
a maximum of 0.44 s at the coordinator. That run made 264 migrations for 112 takeovers, against 472 for 111 at first.

Two thirds of the candidates were started in vain. At first each suspicion also blocked releases until the next plan;
now only a change of availability does. The takeover score first weighed load as 60 ticks, and chose a checkpoint that
was 320 ticks older; it is 10 now.

Substitutes no longer depend on knowing the absent member. After a failover, 0.1.0 fetched about 100 graph files at once;
now they wait for the pool's silent workers. If two holders are absent, one substitute fetches instead of two. Most of the
remaining gap at a killed coordinator was the election (0.7 s on one machine, 1.5 s until the new epoch in the trace),
so runs now avoid the leader.

## The coordinator's event loop

| Change | Effect |
|---|---|
| Plans every 250 ms instead of 40, and only for unsteady shards | Still 13 ms per plan on the real machines, since the code stays cold |
| Plans on a compute thread while ticks run | The loop's share fell from a mean of 8.0 ms to 4.6, and about 2 late in the run; one run each |
| Polls leave with releases, every 50 ms instead of 40 | Not measured by itself |
| Placements as differences, and relays that survive them | Not measured by itself |
| Manifests by block transposition | Not measured by itself |
| A tree for releases | Not built. The last release of 32 took 2 ms longer than the first, about what a further hop costs |
