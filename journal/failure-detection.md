# Stragglers: detection, takeover and balancing

## Waiting or taking over

Under the standard fault load a worker pauses for 30 s every 300 ticks. Waiting would add 66 x 30 s = 33 minutes to the
main job; that is arithmetic, it was not run. A takeover from checkpoint and log showed commit gaps of 0.53 to 0.64 s on
32 machines: about 0.2 s of detection, then loading, replay and one commit.

Hot standbys would remove the replay but double the executors' CPU time, which is the largest term of a tick. The engine
therefore keeps them only for states above 256 MiB. At 400 million people a shard is below that, with 230 MB of topology,
and a takeover took 3.0 to 4.3 s. Keeping the topology of standby replicas in memory is the next thing to try there.

## Topology in memory

Executors first read their memory-mapped graph file. The simulation damaged such a file after its hash had been checked,
and an executor then read the damage. They now run on a private copy that is hashed as it is read. In a profile of
takeovers, that hash took about two thirds of the loading time.

## The timeout

It is twice the longest recent silence of a live worker, at least 200 ms, with a half-life of 5 s. A fixed 200 ms would
suspect healthy workers whenever the cores are saturated.

Workers also report peers that do not answer. The first version isolated one worker per planning round. After a cold
start, when all 496 pairs were in their TLS handshakes, it isolated five healthy workers in 70 ms. It now ignores a
worker's first 6 s and isolates at most one worker per timeout.

## Load balancing

| Rule | Migrations in the first 1,000 ticks |
|---|--:|
| Move whenever a worker is 6% above the mean | 731, 791 |
| The gain that a move must bring grows with the number of recent moves | 158, 158, 154 |

The balancer gave the fastest machine 26 mean shards' worth of topology and the slowest 4.4. Its gain in tick time was
not measured by itself.
