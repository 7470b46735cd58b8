# References instead of scenarios and snapshots in the commit log

## Problem

Every coordinator holds the whole state on its heap, and the state held two kinds of values whose size users decide.

- Each snapshot had its frontier and its list of blobs: 2.5 MB at 4,096 shards, and about 8 MB with a threshold by 10,000 areas. 299 of the latter
  [ended the coordinator at every start](bugs/snapshot-frontiers-end-coordinator.md).
- Each fork had the scenarios of all its ancestors, of up to 15 MB each. A record [above 64 MiB](bugs/record-above-64-mib-stays-in-log.md) could never leave.

## Options

The rejected options were reasoned about, and not built, except for the first.

| Decision | Option | Result |
|---|---|---|
| What leaves | Nothing; a run fails above 48 MiB of snapshots (002071f8) | The run with 10,000 areas fails at tick 6 of 300 |
| | Only the frontier | The collector needs no change, but a record still grows by 75 bytes per shard and snapshot, and each fork copies that |
| | **The frontier with the blob list, and each scenario** | The run completes. Each coordinator indexes the manifests' blob lists |
| Who writes | The proposer, before its command | A full or slow coordinator disk would delay every submission and the end of every run, and stored clusters would need a second mechanism |
| | **The leader, after the command** | The same mechanism as for tick summaries. It is also the migration, and a crash at any point leaves either the value or a durable reference |
| Who reads | The run's coordinator and workers | Every failover would wait for a blob |
| | **The leader, once per admission** | A started run has copies in the log, and its coordinator and workers are unchanged. A fork's start takes one further command per value |
| Which values | All | A sweep's small scenarios would each get seven files, whereas a page compresses 256 of them together |
| | **Scenarios above 64 KiB, snapshots above 16 KiB per run** | Small runs are unchanged. Half of the simulation's seeds use a limit of 0 |

A manifest or scenario file has the durability of the log: a quorum of the coordinators before its command, then every coordinator and three workers. A new voter fetches them before it votes.

## Measurements

One execution each, with one coordinator and one worker on a loaded machine.

| Workload | Release 0.3.0 | With references |
|---|---|---|
| 299 snapshots with 10,000 areas, `-Xmx2g` | The coordinator ends; its stored state has 504 MB | The run completes |
| That cluster, upgraded with `-Xmx6g` | | The run completes, and an export equals the reference. The state has 53 KB, and the 299 manifests 34 MB |
| Chained forks of a scenario of 12 MiB, then four concurrent exports, `-Xmx2g` | [Earlier](bugs/record-above-64-mib-stays-in-log.md): refused at the seventh fork; with nine, 1,758 MB after a collection | Refused at the eleventh fork; at most 770 MB after a collection |

The change added 1,188 lines of production code and deleted 152. The expected deletions did not happen: see below.

## What stays

| Kept | Reason |
|---|---|
| Pages of finished runs | The 129 runs of a page in the fixture of 0.3.0 take 26 KB together, and 115 KB as one manifest each. Each would also need seven files, an entry of about 80 bytes instead of 3 in the state, and a fetch by every new voter. Stored pages and their commands must stay readable anyway. A record with the blobs that it refers to describes its run, except for the graph and later suspect marks |
| The limit of about 8,000 runs of 256 shards | Its cause is [the index of stored files](bugs/blob-index-exceeds-its-estimate.md), which manifests do not shrink. That needs fewer files per run, or an index outside the heap |
| Graph manifests in the log | Not built. They are few, and their total is limited at registration. Workers would have to fetch them like a jar, since a copy for each started run could have 64 MiB |
| `CommandParts` | Graph manifests and the large records of earlier releases need it, and stored logs contain its commands |
| The limits of a run's record and of the state | They are the back-pressure while the leader cannot store blobs, and bound the number of queued runs |

## Wrong guesses

- A limit of 0 in all simulations changed the random schedule of every scripted test, and three that depend on theirs failed. They keep the default.
- Seed 122 damaged a blob between its verification and its reading, which only the checksum of the compression caught. `LogBlobs` now hashes the bytes that it decodes.
- Smaller records seemed to have no cost. But the size of the ended runs in the log had also limited their automatic snapshots, which could then have had millions
  of files. `CatalogMaintainer` now counts those.
