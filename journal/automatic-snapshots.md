# Automatic snapshots

## Problem

On the main job, the recovery of a shard without replicas, an export and a fork should each take at most a tenth of the run's time, at a
cost of 2%. By their rules, [backups](backups.md) could not give that:

- The interval was 4 s per MiB, which is 7 minutes for the main job's 110 MB. Two were kept, and none after the run.
- The barrier waited for a commit and a synced write, and at `snapshot_ticks` for three copies.
- Copies followed the [sets of three machines](replica-sets.md) that replicas use, so one loss could take both.
- A blob under 1 MiB is repaired after 2 s. With 35 snapshots, each pause of a worker would have copied about 400 MB.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Verdict |
|---|---|
| More frequent backups | They hold the barrier, and 10 MB/s would go to the disks of the commit log |
| Followers replay their logs to a common tick | It survives any single failure, but 256 replays of 0.2 s take 0.8 s of the whole cluster |
| Align the ordinary checkpoints, and keep their files | They lack the vertex ids that an export needs, and carry the run's key |
| Announce the tick in polls or releases | No wait, but a lost message or a takeover misses the tick, and sleeping shards need a second rule |
| **The barrier waits until every primary has opened a copy-on-write capture** | Chosen. It is an ordinary job, so repetitions and takeovers before the capture need no code |

Automatic, requested and final snapshots share this path. A backup is now an automatic snapshot that a coordinator also copies, at the
former rate. The price: a crash between capture and blob loses the snapshot, and a requested one is then recomputed on demand.

## Rules

| Rule | Reason |
|---|---|
| Registered after the commit of its tick, in the same epoch, with each blob's position equal to the frontier's | The capture precedes the commit, and a jar's second execution |
| An under-replicated snapshot is registered too, and an automatic one is repeated once, early | Its holder is usually paused. Unregistered blobs would stay for an hour |
| Each snapshot has its own disjoint sets of three machines | 3 of 32 machines cover one of its 11 sets in 0.2% of the cases, against 5% for a random set per blob |
| Repairs wait for 40 s | See above |
| Thinning by execution time, to gaps of a 24th | Ticks may differ a thousandfold in duration. The rest of the tenth is for starting the recomputation and writing the file |
| No reservation, but at most a fifth of the unused disk | A reservation would keep runs waiting for a cache |
| Dropped when the run leaves the commit log | Eviction cannot reach a page, and every coordinator indexes every blob |
| A fork inherits only the latest one and the backups | Each takes about 20 KB of the commit log, and a sweep queues thousands of forks |
| A checkpoint that holds the capture for 60 ms is cancelled | A heavy one would hold the barrier for a minute. The interval is at least six write times, so checkpoints still finish |

## Measurement

**One run** of the main job on 32 machines of 2 cores, **with half of today's interval and before the fix below**. It had the standard pauses,
three killed workers and a killed coordinator, and all three replicas of shard 0 were destroyed at tick 19,000:
`main_job.py --faults pause crash coordinator replicas --past-ticks 18700 16400 12900 9300 5200 2100`. It took 493 s, so the target is 49 s.
Each recomputation reproduced the run's ticks; the run was not compared with the reference engine. The earlier design was not measured.

| Operation | Ticks recomputed | Seconds |
|---|--:|--:|
| Commit gap at the loss of all replicas | 44 | 12.2 |
| `export` to CSV, right after the run's end | 214 | 26.6 |
| `export` | 201 | 17.1 |
| `export` | 2,696 | **66.6** |
| `fork`, until its first commit | 66, 147, 481 | 10.1, 11.1, 16.7 |

A snapshot had 103 to 119 MB, followed the previous one after 10.4 s, and was usually registered 0.7 to 1.7 s after its tick.

**The slow export was a bug.** A worker paused while it wrote its blobs. When it resumed, its repeated result "captured" made the attempt look
healthy, so its age of 30 s counted as write time, and six times that blocked all snapshots until the next epoch. No simulation seed could find
that, because no invariant bounds the gaps under faults.

### Cost

Whole runs vary by 20%, so 2% cannot be seen in their times. I compared the 60 ticks around a snapshot with the 30 on either side, from the
client's commit times. The bug supplied a control: the same difference in ticks 2,700 to 7,300, at the same distance from a pause.

| Snapshots | Delay per snapshot: mean and standard error | Of 10.4 s | Of 21 s |
|---|--:|--:|--:|
| The 21 whose ticks I read from the logs | 0.32 ± 0.06 s | 3.0% | 1.5% |
| The 9 of them that are far from a pause | 0.23 ± 0.08 s | 2.2% | 1.1% |

I had expected 0.1 s, from the CPU time of checkpoints. I doubled the interval. The last column is therefore calculated, and so are the worst
times, which add 21 s of recomputation to the fixed parts above: about 32 s for a recovery, 30 s for a fork, and 34 to 43 s for an export.
Where the delay comes from was not profiled. The writes run at the priority of disk threads, whereas checkpoints yield to ticks.

## Limits

- Heavy shards get few snapshots: 3 GB on two cores one every four hours. They were not measured.
- A recovery waits 5 s for a replica to return, and recomputes all shards, so it needs their memory twice or pre-empts its run.

## The capture timeout of slow ticks

The barrier waited 1 s and 2% of the interval for the captures. In a simulation with ticks of 2.3 s, a capture was queued behind its worker's other tasks
for 2 to 5 s, and six snapshots in a row missed a shard. The timeout now also includes two mean ticks.
