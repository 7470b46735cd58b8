# Stragglers: detection, takeover and balancing

The timeouts, the balancer and the rule for slow workers below have been replaced; see [planner.md](planner.md).

## Waiting or taking over

Under the standard fault load a worker pauses for 30 s every 300 ticks. Waiting would add 66 x 30 s = 33 minutes to the
main job; that is arithmetic, it was not run. A takeover from checkpoint and log showed commit gaps of 0.53 to 0.64 s on
32 machines: about 0.2 s of detection, then loading, replay and one commit.

Hot standbys would remove the replay but double the executors' CPU time, which is the largest term of a tick. The engine
therefore keeps them only for states above 256 MiB. At 400 million people a shard is below that, with 230 MB of topology,
and a takeover took 3.0 to 4.3 s.

## Topology in memory

Executors first read their memory-mapped graph file. The simulation damaged such a file after its hash had been checked,
and an executor then read the damage. They now run on a private copy that is hashed as it is read. In a profile of
takeovers, that hash took about two thirds of the loading time.

In a timeline of takeovers on 32 machines, reading that copy took 93 to 243 ms, far more than its hash: the host supplies
fresh memory slowly. Replicas now keep their copy while memory is plentiful, and loading takes the 10 to 30 ms of the
restore alone. The price is the graph three times in memory, within a quarter of each worker's share. The first
version closed a copy twice when its run ended during the load, and so freed it under another run's executor. One of about
2,600 simulation seeds showed that.

A pause used to make 24 replacement replicas fetch 680 MB of graph files, only to drop them 30 s later. They now copy the
state at once, and the file when a second holder is absent or after 40 s. This was not timed by itself.

## The timeout

It is twice the longest recent silence of a live worker, at least 140 ms, with a half-life of 5 s. A fixed timeout would
suspect healthy workers whenever the cores are saturated.

Workers also report peers that do not answer. The first version isolated one worker per planning round. After a cold
start, when all 496 pairs were in their TLS handshakes, it isolated five healthy workers in 70 ms. It now ignores a
worker's first 6 s and isolates at most one worker per timeout.

That was not enough. In a restart with logs of 5,000 ticks, repairs congested the links, each isolation added replays and
repairs, and 33 isolations in a minute left one worker with 25 shards to replay. No worker is now isolated while a primary
is rebuilding committed ticks, since the barrier cannot advance then anyway, and nothing is balanced before a tick completes.

## Load balancing

| Rule | Migrations in the first 1,000 ticks |
|---|--:|
| Move whenever a worker is 6% above the mean | 731, 791 |
| The gain that a move must bring grows with the number of recent moves | 158, 158, 154 |

The balancer gave the fastest machine 26 mean shards' worth of topology and the slowest 4.4. Its gain in tick time was
not measured by itself.

Even the second rule kept moving 40 shards per 500 ticks, and a tick took 37 ms without moves against 43 ms or more with
them. A move now waits until its imbalance has cost as much as the move will, and a copy of the graph file counts. Tasks
that spanned a pause made a resumed worker look very slow, so that it got its shards back and lost them again; they are
now ignored. A settled run makes about 7 moves per 500 ticks.

## Slow workers

One machine lost 46% of its time to its host. The balancer left it 3 shards, at which its executors were as quick as the
others', yet it reported last in 39% of the ticks: it stalled between tasks, and exchanging frames costs the same for any
number of shards. The coordinator now sums the time for which the barrier waits for each worker alone. A worker that
exceeds 8% of the run's time with less than the mean load loses all primaries for 1 to 16 minutes. With one worker limited
to a fifth of its CPU time, ticks went from 37 to 100 ms for 10 s, and then took 39 ms.

## Two faults at once

The main job once had a gap of 2.43 s, when its coordinator was killed in the second in which a worker was paused. A new
coordinator waited 600 ms for silent workers and started with a timeout of 1 s. If it finds running executors, it now
starts with 250 ms, or twice the slowest first answer. Four such double faults, on top of the standard pauses, then cost
3.10, 1.03, 1.69 and 1.27 s. In the first, the placement was out after 0.55 s and one takeover took another 1.3 s. A new
coordinator does not know of the paused workers' replicas, so about 100 replacements fetch their graph files at once;
that is the likely cause, and it remains.

At 400 million people takeovers still take 2.5 to 3.4 s with warm graph files, so
loading was not their main cost; that is not yet profiled.

## Where the fault load's time goes

A trace of the main job with pauses had a median tick of 32 ms and a mean of 38.4. The takeovers themselves added about
1.7 ms per tick. The median worker reported after 15 ms and the last after 32. Two changes were switched inside that run,
in three windows of 34 s each; neither stands out from the noise, and neither was kept.

| Variant | ms per tick |
|---|---|
| Defaults | 39.7, 36.3, 35.4 |
| A migration is charged 700 ms instead of 120 | 36.8, 37.0, 35.1 |
| A takeover prefers the less loaded replica to the later checkpoint | 37.1, 34.7, 36.4 |

## Warm code

A worker that only stores replicas had never executed the model, so its first takeover started in the interpreter. Such
workers now get up to every second audit. A permanent standby on each would also do, but costs an executor's memory and
CPU time for the whole run. The gain was not measured; in the main job every worker has primaries.
