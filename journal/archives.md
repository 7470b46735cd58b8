# Archives

## Problem

A run existed only on its cluster's disks. A Slurm job deleted them at its end, only a stopped cluster could be copied, and by the rule of
[backups](backups.md) the lab's run would have had one every 34 days.

## Options

Only the bold options were built. The others were reasoned about.

| Decision | Option | Verdict |
|---|---|---|
| Who copies | The client | `--detach` and a recovery have no client |
| | The leader | Every byte would pass the disk of the commit log and one link: 768 GB for the lab's state |
| | **Each holder, on the leader's request** | Two messages and no durable state. It uses the worker's checkpoint budget, but every worker needs credentials |
| Archived tick | That of a snapshot | Heavy shards have one every four hours, so `archive` would return a state that old |
| | A new snapshot per update | It would cost the main job [0.3 s](automatic-snapshots.md#cost) each time, and heavy shards minutes |
| | **The last verified tick, with the latest earlier snapshot** | An update takes nothing from the run. A restored run is a fork that awaits its snapshot, so the recomputation and its check existed |
| History | The cluster's blobs | They contain run ids, by which a lost one is restored, and the newest ticks have none |
| | **Own segments with run id 0** | The last is rewritten until it has 64 KiB |
| Manifest | JSON with own records | Readable, but a second schema for specs, frontiers and progress, which every release would have to migrate as well |
| | **The commit log's records, behind a line with the version and hash** | Every release already reads them |
| Two writers | A lease in the commit log | It fences neither a paused leader nor another cluster |
| | Files named by hash, and one manifest that is replaced | A paused writer deletes a file that it found unused, after its successor has reused it |
| | **Numbered manifests that are only created, and the number in each file's name** | No unused name is ever used again. It needs `link` or `If-None-Match` |
| Directories | An allow-list on the servers | The token already permits any code there |
| | **Only an empty directory or the run's own archive** | A mistyped URL overwrites nothing, and only names with a generation are deleted |
| Unreachable store at submission | Refuse the run | The store would be on the run's path after all |
| | **Refuse only definite answers** | Those are another run, other files, wrong credentials and an absent bucket |

## The S3 client

The AWS SDK with its `URLConnection` transport adds 30 jars and 8.9 MB. It has the usual chain of credentials, which a smaller client would lack.
Its default trailing checksums are replaced by `Content-MD5`, which older servers accept too.

`status` without a cluster took a median of 553 ms with those jars and 559 ms without, over 20 alternating starts on a loaded machine; the minimums were 505 and 487 ms.
Moving them to the end of the class path gained nothing: `strace` showed that every command opens all jars anyway.

## Measurements

`endemic` on a million people with a graph of 128 MB, 353 ticks, one coordinator and two workers on two cores that MinIO shared. The interval was 10 s, and
the three variants alternated. The host's load average reached 150, and the JIT compilers were still warming up, so the wall times cannot show 5%.

| Archive | Wall time, s | CPU time of the archive threads, s |
|---|---|---|
| None | 11.2, 7.5, 6.7 | 0.01 |
| Directory | 10.3, 7.0, 7.4 | 0.46, 0.38, 0.37 |
| S3 | 14.7, 10.1, 8.0 | 2.39, 1.15, 1.03 |

Each archive had 130 MB, and restoring one from S3 took 2.2 s. The first S3 run includes loading the SDK in three JVMs.

**The main job was not measured.** An update of it sends a snapshot of about 110 MB, which at these rates is one core-second per minute of its 64 cores.
Its graph is sent once, during the first ticks.

## Checks on processes, besides the tests

| Check, once each | Result |
|---|---|
| An epidemic with the event method through three clusters of 3, 4 and 1 machines, with 12 kills, pauses and lost disks | After 23,848 ticks, the tables and the final state equalled the reference engine's, from the cluster and from the archive |
| All workers' disks lost at tick 6,581, while the archive was away | The recovery started at tick 0. Once the archive was back, it restarted from the snapshot of tick 4,000 |
| Every finished run of the fixtures of 0.2.0 and 0.3.0 | The same tables and export, from its archive and after a restoration |
| The Slurm job with stubs for Slurm, signalled at tick 247 of 5,000 | The requeued job finished the run, and `verify` confirmed it |

## What I missed

- A restored fork of a fork kept its parent's old id, because `mapLineage` rebuilt the origin from the unchanged spec. If that was the new run's own id,
  the coordinator looped forever. My test had only one ancestor.
- The test that lets writers overtake each other found a writer that read the previous manifest after another had deleted it.
- `verify` needed the last history segment minutes after it had opened the archive, when a running run had replaced it. Readers now load that first.
- With version numbers stripped, the SDK's `annotations.jar` silently replaced another library's.

## Not built

- Sweeps have no archive, and the dashboard shows none.
- A tick that becomes suspect while its run is in a page of finished runs stays in the archive.
- An update checks the sizes of the files that it reuses, not their hashes.
