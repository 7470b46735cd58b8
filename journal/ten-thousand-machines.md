# What breaks first at 10,000 machines and 8 billion people

These are extrapolations from [1,000 machines](../docs/sizing.md), not measurements.

The graph would have 120 billion edges in 1.2 TB, and a run would need 1.9 TB of memory and 6.4 TB of disk. With the lab's
1.56 million people per shard it has 5,120 shards.

## One run, in order of failure

1. **Structures that are quadratic in the shard count.** A frontier has a bit per pair of shards: 8 KB at 256 shards,
   3.3 MB at 5,120. Releases and reports carry that much in every tick, and every commit repeats it, which is 46 MB/s to each
   coordinator at 14 commits a second. One thread transposes the 26 million bits per tick. If all pairs exchange signals, there
   are as many batches, of a few dozen signals each. I expect this to dominate from about 1,500 shards. The remedy is to
   address batches to groups of shards, or to commit only the destinations that changed.
2. **The machine count.** The formula gives 415 machines, whose 4 GiB each cannot hold the run, and reserves are added only
   16 at a time. The count must also follow from memory. At 0.1 ms per packet and 50 ms per tick, one coordinator's polls and
   releases fill a core at about 100 workers on this network, and at several hundred on a real one. Beyond that, releases
   and reports need a tree.
3. **The slowest machine.** If a machine stalls for 0.5 s once an hour, a run on 5,000 machines waits for one about half of
   the time, and a takeover is no faster than such a stall. Only executing every shard twice, or letting regions advance
   without a global barrier, removes that.
4. **Placements.** Every change sends the whole placement to every worker: about 400 KB times 5,000, or 2 GB per takeover.
   It has to become a difference.

## Many runs: 20,000 workers and 300 runs

1. **The leader.** Its network latency already costs the status target at 31 runs. The commit interval stops growing at
   250 ms, so 300 runs make 1,200 commits or 17 MB a second. They need 100 coordinators, and the leader sends each of them
   everything: 1.7 GB/s. This breaks at about 2,000 machines. Non-voting coordinators should receive only their own runs,
   and after that the runs should be divided among several commit logs.
2. **Every worker is connected to every coordinator.** That is 10,000 heartbeats a second per coordinator, a whole core on
   this network, and 2 million connections.
3. **Blob catalogs.** Every coordinator indexes every copy, and a lookup sorts all holders of a blob, here 900.
4. **Snapshots of the commit log** stop it every 2,048 entries, which would be every few seconds.

Runs share nothing but the graph, so ten clusters of 1,000 machines avoid all four today.
