# Independent check

## Problem

The tests and the simulation were written with the code and share its assumptions; the simulation does not run Ratis at
all. This check lists what the requirements and the documents promise, records what clients send and receive while
machines fail under load, and compares the record with each promise. The histories of real machines were checked twice:
by `tickgraph check`, and by a separate script that shares no code with it. The sections before
[version 0.2.0](#version-020) cover 0.1.0, and [the last](#after-030) covers the changes since 0.3.0.

## Promises

"Final" is round 11 on real machines. "Local" is real processes on one machine. The local checks of P5, of lost replicas
and of freed replicas ran on earlier builds; the others ran on the final one.

| Promise | Checked on | Outcome |
|---|---|---|
| P1: committed ticks equal the reference | Final: digest and counters of every tick, exported states | Holds |
| P2: each signal is applied once, in T+1 | Final: signal counts and `signal-audit` digests | Holds |
| P3: committed ticks are durable | Final: a reported tick is readable, unchanged, on the other coordinators | Holds |
| P4: the committed tick never decreases | Final: all clients and coordinators, in real-time order | Holds |
| P5: pauses without capacity, and resumes by itself | Round 8: seven pauses. Local: four of five workers killed | Holds |
| Two worker machines may be destroyed at once; a coordinator with an old or empty disk rejoins | Final; old disks in rounds 7 to 9 and locally | Holds |
| Power loss, one-way partitions, clock jumps, corrupt files and full disks are tolerated | Final | Holds |
| The whole cluster restarts after a power loss | Rounds 1 and 8 | Holds |
| Each output row appears once | Final: `transitions.csv` and `rt.csv` equal the reference | Holds |
| One run per request id; no commit after a pause; a fork without overrides equals its parent; a deleted run is gone | Final | Holds |
| No process exits by itself; no request gets status 500; a wrong token gets 401 | Final | Holds |
| Off loopback, every port needs TLS, and a process needs a certificate | Round 6: plaintext and anonymous connections to all four kinds of port | Holds |
| Healthy shards never roll back | Local: a model logs each execution of 595 vertices while a worker is killed or stopped | Holds: the other shards execute each tick once |
| Nothing is committed without an fsync | Local: `EIO` on one or all workers, and on one, two or all coordinators | Holds: commits continue with one such disk, stop with the others, and resume |
| `verify = "all"` catches a bit flip before the commit; by default, `results` omits suspect ticks | Local: two flips each | Holds |
| Two outdated coordinators and a lagging one give no stale answer | Local: 423 requests | Holds: the coordinators halt |
| Lost replicas and output parts are recomputed; a coordinator keeps the graph | Local: all worker disks destroyed, 38 and 56 s without a commit | Holds |
| A deleted run's replicas are freed; unused blobs are deleted within a minute; a used graph is kept | Local: blobs after 25 s | Holds |
| Checkpoint budget, hub fan-in, stragglers' cost; six or eight voters; deletion of never-used blobs after an hour | | Not checked here |

## Rounds on real machines

The cluster had 4 coordinators and 22 machines (32 in round 1) of 2 cores with 3 workers each, with default settings and
TLS. A supervisor restarted processes; nothing else was repaired.

- **Load.** `endemic` on 50 million people, and uncombined `signal-audit` in 96 shards. Both were cancelled after the
  faults. On 1.5 million people `signal-audit` used only about 7 machines, so from round 8 it had 16 million. Two clients
  kept submitting, pausing, forking, exporting and deleting short runs, some with `verify = "all"`.
- **Record.** Each of the two long runs was polled on every coordinator, by both checkers.
- **Faults.** From round 6, one seeded schedule of 18 minutes has overlapping faults. Every 25 to 55 s it fills a
  coordinator's disk, and usually stops the leader or restarts another coordinator meanwhile. At most one coordinator and
  two workers lose their disks within 75 s.
- **Afterwards.** From round 7, two coordinators are stopped in turn, so that a member that silently no longer votes
  shows as an outage. All 66 workers must be live.

| Round | Build | Faults | Ticks of the two runs | Longest commit gap | Outcome |
|---|---|--:|---|---|---|
| 1 | da3014a | About 150 | 7,358; 31,067 | 34.9 s: power loss of all machines | No violation |
| 2 | 61559b3 | 144 | 6,263; 28,592 | 17.9 s: three workers lost within 0.2 s | No violation |
| 3 | 1b59729 | 115 | 3,470; 14,536 | 6.0 s: no quorum | No violation |
| 4 | 498b653 | | 795; 2,896 | Permanent | **The commit log lost its quorum** |
| 5 | 498b653 | About 120 | 4,011; 15,700 | 16.0 s: no quorum | No violation |
| 6 | 207f1e0 | About 180 | 7,596; 40,361 | 28.7 s: no quorum | No violation |
| 7 | d210864 | 260 | 12,905; 46,746 | 14.7 s: no quorum | No violation |
| 8 | ea7708a | 111 | 10,425; 21,065 | 45.2 s: power loss of all machines | No violation |
| 9 | 0d22549 | 242 | 13,714; 32,065 | 15.5 s: no quorum | P1 to P5 hold. **A coordinator exited by itself** |
| 10 | 63fef9a | Not counted | 3,875; 11,501 | 16.1 s: no quorum | Abandoned after 7 minutes; no violation in the partial record |
| 11 | 600cfaa | 290 | 10,762; 27,521 | 20.5 s: no quorum | No violation |

Rounds 2, 3, 6 and 10 ended early, because a fix had changed the build. In round 1 a mistake in the restart script left five
machines down for minutes. Round 5 had another schedule than round 4 and does not answer it. Nine of round 8's faults were
scripted: power loss of all coordinators or all machines, coordinators cut off from all workers, and slow disks, packet
loss or a pause on a whole role.

### The final round

Its seed had not been used before. A fault counts only if its injection was confirmed.

| Fault | On workers | On coordinators |
|---|--:|--:|
| Power loss, dropping unsynced writes | 13 | 8 |
| Machine destroyed and replaced (once, two workers together) | 3 | 2 |
| Machine paused for 5 to 15 s | 8 | 4 |
| Process stopped for 1 to 12 s | 41 | 14 |
| Process killed | 42 | 15 |
| Partition for 5 to 15 s | 5 | 4 |
| One-way partition | 4 | 5 |
| 20% packet loss | 4 | 5 |
| Disk limited to 20 operations per second | 4 | 4 |
| Disk full for 3 to 12 s | 31 | 37 |
| Disk emptied | 6 | 4 |
| Disk replaced by an older copy | 4 | 0 |
| Clock moved by 30 to 600 s | 13 | 3 |
| Eight bytes of a log or checkpoint overwritten | 7 | 0 |
| **Total** | **185** | **105** |

The script recorded 72,062 requests, and `tickgraph check` 67,872. Every tick of both runs equals the reference, as do the
ticks of 131 further runs and forks, and 129 exported files. No process exited by itself. In the median, `endemic` had
primaries on 19 or 20 machines and `signal-audit` on 14 or 15; the latter reached 17. The longest gaps were outages of the
quorum, from faults on two or three coordinators at once. No client saw a pause for capacity, so the evidence for P5's
pause is round 8's.

## Local histories

| History | Build | Faults | Record or outcome |
|---|---|---|---|
| 4 coordinators, 5 workers | 5353e19 | 8 rounds | 21,520 requests, 22,245 ticks |
| The same | b76942d | 13 rounds | 36,650 requests, 41,429 ticks |
| The same | 4393061 | 6 rounds | 24,306 requests, 22,282 ticks |
| Coordinator faults | 915473d | 1 round | **Quorum lost** |
| The same | 207f1e0 | 26 rounds | No violation, although that defect was still there |
| A scripted crash of a joining member | 207f1e0 | 1 round | **Quorum lost**; passes on d210864 |
| Coordinator faults | d210864, 48b62e2, ea7708a, 0d22549 | 289 rounds | No violation |
| The same | 600cfaa | 27 rounds, and 89 failures of the leader's log | No violation |

In the first three, a round pauses, kills, empties or rolls back two workers and a coordinator. Some rounds instead kill
the whole cluster, kill four workers, or destroy a shard's replicas or every worker's disk. The script's time limit
interrupted the second history during its last export, which was completed on the same record and data directories.
Before the fixes under [Defects found by reading](#defects-found-by-reading), a history of 8 runs on 16 real machines was
checked too: about 215 faults, 83,887 requests, 200,008 ticks, no violation. It has no fault log that explains its gaps of
13.5 and 15.4 s, which coincide with failed requests to all coordinators, or its one pause of 5 s.

A round of coordinator faults overlaps full ext4 file systems, failing or slow fsyncs, pauses and kills of the leader, and
one old or empty disk. In 181 of the rounds, a preloaded library instead kills members at a random fsync, or
just before they write a joint configuration. After each round all four must vote again.

## Defects in the commit log

None gave a wrong answer. Each of the first five could stop commits for good, with at most one other fault.

| Defect | Evidence | Change |
|---|---|---|
| Ratis renames its term and vote file even after the write has failed, so a full disk leaves `raft-meta` empty | Round 4 | `VoteFile` keeps a hard link to the last vote |
| `raft-meta.conf` is written in the same way | Emptied on all voters after 300 commits | Snapshots carry the voters; `StorageRepair` rewrites the file |
| A failed write during a candidacy ends Ratis's election thread. The member looks alive, never stands again, and refuses shorter logs | First local round of coordinator faults | A silent candidate is restarted. That happened once in each of rounds 7, 8 and 9 |
| A new member that crashes before it stores the joint configuration is a voter for the others, but refuses every vote | Read in Ratis's source, then reproduced | `VoteHandler` |
| A member that is being replaced has the longest log when the leader's disk is lost | Code; not reproduced | It gets only entries that another follower has |
| Ratis purges the log before a received snapshot is synced | Code; not reproduced | `SnapshotReceiver` |
| If Ratis's state machine thread fails while its server closes, the close never ends. The coordinator could not vote for 60 s, then exited with status 70 | Round 9, on a leader's full disk; only the logs showed it. 96 local failures of a leader's log did not reproduce it | `UpdaterStopper`. Only `MemberTest` exercises it: the failure did not recur in round 11 |
| After two outdated disks, the error message advised starting a coordinator with a current disk. That truncated the only current log | Local | The message and the documented procedure |

Wrong guesses:

- The first reading of the Raft code found no defect, because it trusted the library's atomic write.
- Filling coordinators' disks seemed a sufficient test. While the others have a quorum, a failed member is replaced by a
  new copy, so its damage is never read. Only a second fault during the first one shows it.
- Random rounds seemed able to confirm a fix. Round 6 and 26 local rounds passed on a build with two of these defects.

## Defects found by reading

| Defect | Evidence | Change |
|---|---|---|
| A chain of about 30 forks exceeds the codec's 64 levels, so no coordinator could load the commit log's snapshot | Code; `ClusterStateMachineTest` pins the fix | At most 25 ancestors |
| A run of up to 10^9 ticks grows the commit log past its 1 GiB frame | Code; `PlanningTest` pins the cluster's limit | Size limits per run and cluster |
| With many counters, a commit exceeds the command size and is repeated forever | Code; `PlanningTest` | The window is bounded in counters too |
| One bit flip in an export's recomputation fails the healthy run | Code; `ClusterStateMachineTest` | A recomputation is repeated once |
| `results` returns ticks that a replay did not reproduce | Code; `BitFlipTest` | `first_suspect_tick` |
| One large allocation in a model ends every worker | Reproduced, `UserModelTest` | The run fails; workers survive an error inside a task |
| An infinite loop in a model stops all other runs | Reproduced, `UserModelTest` | Overdue compute threads are replaced |
| `configure` runs in the coordinator's JVM, and clients retry on each coordinator | Reproduced for a thrown `Error`, `UserModelTest` | A child JVM with a heap limit and a timeout |
| With one of three disks full, a run with outputs never completes | Reproduced, `CapacityTest` | Two copies suffice for recomputable blobs |
| A run that can never fit holds the memory that a later run needs | Reproduced, `CapacityTest` | It yields |
| An intact checkpoint that cannot be restored is copied forever | Seen on real machines; `DamagedFileTest` | A reported fault |
| A fork may change the columns of an ancestor's table | Code; `ArtifactTest` | Checked against all ancestors at submission |

A wrong guess: that a checkpoint without an fsync before its commit is unsafe. It has a temporary name, is synced through
the same descriptor before its rename, and the log is truncated only after the directory's fsync.

A jar's bytecode is now instrumented against `System.exit` and a full heap; see [model-isolation.md](model-isolation.md).

## Findings without a broken promise

| Finding | Evidence | Change |
|---|---|---|
| After all workers' disks were full for 8 s, shards moved to other workers on the same disks | Round 1: 64 workers with primaries, 15 ticks in 25 s | A fault of most disks leaves no penalty. Not repeated on real machines |
| Every failed write was logged | Round 1: 20,000 lines | Repeated errors are omitted |
| Starved replay threads were reported as infinite loops | Round 1: 5 times | Their timeout is 60 s |
| The simulation's congested links did not delay relayed frames | Code | They do |
| When a run's coordinator regains contact, the first worker to answer can take over shards of healthy workers | Round 7: 16 shards | None |
| A queued load can find its graph file gone, and reports a false `corruption` event | Round 7: 6 of those shards. The likely cause is the deletion of a surplus copy after the shard had moved on; it is not confirmed | None |
| A coordinator that starts with an empty directory on a full disk exits with status 1 | Local | None; it starts once there is space |

## Test changes

Every changed or deleted test was compared with its predecessor. One had become weaker, and one rule still is.

| Test | Change | Verdict |
|---|---|---|
| `repeatsFewChunksOnSlowLink` | 216 s instead of 180 s for the one case that failed | Was weaker. It now requires both limits and takes 178.7 s; see [blob-transfer.md](blob-transfer.md) |
| The simulated client's rule for a lost graph | It needs a worker's and a coordinator's loss, and no intact copy on any disk. Machines are counted at the upload, since a joining machine's disk may be full | Correct, but after exactly two losses it no longer notices a graph that was never copied to a healthy joining machine |
| `PromiseChecker` | Compares a fork's first tick with the signal count recorded at its predecessor's commit; checks restored histories | As strict |
| Planted bugs | 400 seeds instead of 60, which had missed the ignored epoch | As strict: 400 is the least that the suite runs |
| `UserModelTest` | Exits through reflection, because a direct call is rewritten. An irreproducible run must fail without a provoking kill | As strict; stricter |
| `VoteFileTest` | Became a case of `StorageRepairTest` | Stricter |
| `DamagedFileTest` | All checkpoint cases wait for log truncation, since a log from tick 0 is a complete replica | As strict |
| The changed fork in `ReferenceEquivalenceTest` | Compared with the reference engine instead of one shard | Stricter |
| `RecoveryRegressionTest` | Two tests run 100 and 200 seeds, instead of 5 and the first suitable one | Stricter |
| The heap test in `OverloadTest` | 3,400 bytes instead of 4,000, which had been chosen for a factor of 14 instead of 12 | As strict |
| This check's own rule for healthy shards | It required all ticks on one worker, and failed once, for the 50 vertices of a shard that had migrated. A migrated shard may now split its ticks between its two workers, without a repetition | The failing trace was not kept. The same seed then passed with two such migrations |
| The demo test in `cli` | Deleted | The system tests' `LocalRunTest` runs the demo |
| The stored cluster of `CompatibilityTest` | Regenerated for version 2 of the commit log's snapshot | Version 1 no longer opens. It was never released |

## Version 0.2.0

These rounds used [`run_check.py`](../docs/checking.md#the-independent-check): 4 coordinators and 5 workers on 6 shared cores
of one machine, mostly at a load average above 75. It checks P1 to P5, that no process exits by itself, and the rules for
request ids, pauses and deletions. Results are compared with the reference engines of the build and, except for `covid`, of 0.1.0.

| Round | Build | Seed | Faults | Requests | Runs | Outcome |
|---|---|--:|--:|--:|--:|---|
| 1 | baf2466 | 101 | 18 | 14,551 | 17 | Ended early: the script awaited a log line that a restart of all coordinators does not print |
| 2 | baf2466 | 102 | 215 | 31,758 | 30 | No violation |
| 3 | d9041f3 | 103 | 237 | 43,811 | 39 | **Timeout**: 135 s without a commit |
| 4 | 06b02a6 | 103 | 236 | 46,401 | 46 | No violation under the changed timeout rule; 168 s without a commit |
| 5 | b9b48df | 2027 | 220 | 35,466 | 18 | **Timeout**: a recomputation stayed below 10% for 120 s |
| 6 | f4c48d5 | 2028 | 123 | | | Stopped to free the cores for round 5; not checked |
| 7 | f4c48d5 | 2028 | 63 | 10,039 | 9 | No violation; 120 s of faults, without the loss of all disks |

No checked round had a wrong tick or file, lost data, a failed run or a process that exited. Both timeouts followed the loss
of all worker disks, and the two low-priority runs resumed by themselves.

- In round 3 they recomputed about 7,000 ticks each, and the status did not show it. The reason now gives the percentage.
  In rounds 4 to 7 the timeout of 120 s restarted at each further 10%. That weakened the check, which round 4 would have failed,
  and it is a plain 120 s again.
- Round 6 was started by mistake on the cores of round 5, whose recomputations fell to about one tick per second. Both runs
  had resumed about a minute after round 6 was stopped.
- The script first compared the `date` column of `covid` with the API, which has none. Rounds 3 and 4 were checked again.

Round 5 was repeated with the plain timeout, seed 2027 and 600 s of faults, on 6 cores that 12 busy loops and other jobs shared.
No second round ran beside it.

| Build | Load average | Faults | Requests | Runs | Longest gaps after the loss of all disks | Outcome |
|---|---|--:|--:|--:|---|---|
| 0.2.0 | 55 to 80 | 202 | 40,343 | 28 | 221 and 243 s | **Timeout**, and **one status 500** |
| With [backups](backups.md) and [fewer false failures](false-failures.md) | 90 to 135 | 327 | 40,210 | 29 | 47 and 48 s | No violation |

The status 500 came from a coordinator that had just started. Javalin initializes its servlet on the first request without
synchronization, and two arrived together. `HttpApi` now sends one request in memory before it accepts connections.

| Fault in round 5 | On workers | On coordinators |
|---|--:|--:|
| Request for a state bit flip (85 `corruption` events, including those of files) | 98 | |
| Pause of up to 5 s | 99 | 0 |
| Kill | 2 | 3 |
| Restart with flipped bits in files | 4 | 2 |
| Restart with an empty disk | 3 | 0 |
| Restart with an old disk | 2 | 1 |
| Kill of a jar's process | 3 | |
| Kill of four workers; of all nine processes; loss of all worker disks | 1 each | |

Rounds 2 to 4 also paused one or all coordinators, and emptied a coordinator's disk 10 times. On 06b02a6, 400 finished runs
kept their statuses and sampled ticks after each coordinator's disk was emptied in turn, followed by all workers' disks.
Not checked: partitions, power loss, full disks, flips in graph copies in memory, heavy shards, and that healthy shards never roll back.

### Wrong numbers with exit status 0

| Finding | Evidence | Change |
|---|---|---|
| Counting signals before a closure's start changed the first tick of forks | 10 of 16 random forks differed from 0.1.0; `new_E` was 0 instead of 7,609 | Reverted; all 16 are equal |
| A fork credited counted signals to its own first contact state, also in 0.1.0 | `new_E` was 0 instead of 6,754 | They keep the parent's state |
| Repeated seed fractions that coincide could sum above 1 | 116 cases instead of about 420 | Refused |
| A local sweep accepted a jar with mutable static state | `run` failed for the same jar | Two executions are compared |
| Gephi's edge type `Directed` was ignored | Imported as undirected | The direction is required |
| A seed with `count` and `from` skips selected people in other states | 7 of 50 cases, with 117 eligible | None: an example's digests depend on it. `among` is exact |

A cluster that 0.1.0 stored with 12 finished, unfinished and forked runs opened on b9b48df. Its two runs with corrected rules
were stopped or not recomputed, and the other unfinished ones continued and passed `verify`.

### Changed tests

| Test | Verdict |
|---|---|
| The infinite loop in `UserModelTest` accepted any committed tick below 30 | Was weaker. It then required 29 again, but only by starting as a fork at tick 29, which hid a regression. The original is [restored now](blocked-tasks.md) |
| `RackTest` lost only racks with a primary | Was weaker; it loses every rack again |
| `SimulatedCommitLog.handleDiskLoss` keeps history blobs if a second voter loses its disk before the first has caught up | Weaker, outside the tolerated losses |
| `QueueSimulationTest` lost its tenfold slowdown and 12 of its 24 seeds | Was weaker; both are back. The last wait of the slow case allows 1,000 s of simulated time instead of 600, after which seed 3 was still committing |
| `BitFlipTest` requires the run to continue | Stricter, but no longer compares a suspect run's tables with the reference |
| `PromiseChecker` accepts a wrong recomputation after an injected miscalculation | A new fault; it requires that the snapshot is refused |
| `OverloadTest` pauses at 1,000 bytes instead of 3,400; `AdmissionTest` reserves 120 instead of 150 | They follow changed rules; the run must now complete at 3,400 |
| The split of `PlanningTest`, the planted bugs and the other changes | As strict |

## After the corrections of 0.2.0

`run_check.py` gained the following, with unchanged timeouts. Its loop now continues until every fault of the whole cluster has occurred.

| Promise | Check |
|---|---|
| `verified_tick` never decreases, and equals the committed tick unless a `verification` event of a run with standbys, or of its parent, announces the next tick | Every status |
| An irreproducible jar fails, and serves no differing tick | A static counter in tick 150. Statuses, tick listings and snapshots end before it; earlier ticks equal the reference |
| A paused model process is replaced | `SIGSTOP` without `SIGCONT`; the worker must end the process |
| Recomputations start from a backup | The export of a long run's last tick but one starts in its second half, and equals the reference |
| Corrupt histories are replaced | A flip in every copy, on each coordinator in turn and then on all workers. The run's ticks are read after all faults |
| A staggered restart keeps snapshots | Four of five workers return 50 s late; the stored snapshot is ready at the first request |

| Round | Build | Seed | Cores | Faults | Requests | Runs | Outcome |
|---|---|--:|--:|--:|--:|--:|---|
| 8 | c236164 | 3101 | 5 | 293 | 48,933 | 40 | No violation. Nine of the faults only restarted a process, since no history blob existed; the check now requires one |
| 9 | 4929584 | 3102 | 5 | 298 | 50,021 | 35 | **Timeout**: one run did not end within 600 s |
| 10 | c3441950 | 3103 | 11, shared | 243 | 37,592 | 52 | No violation |

No round had a wrong tick or file. In round 9 a jar's run was queued for about 500 s, for run slots and memory, and started 10 s after the other
jar's run had completed. That one needed over 490 s for 400 ticks, and often waited 10 s or more for a tick after a fault; a coordinator's
restart took up to 60 s on those cores. The queued run failed as expected 40 s after the timeout. Nothing was changed in response, so this
is an open failure, and round 10 does not answer it.

Still not checked: partitions, power loss, full disks, flips in graph copies, heavy shards, that healthy shards never roll back, and P6's limits.

Reading and stress trials found three defects between mechanisms, each confirmed before its fix: a [bit flip that failed a reproducible
jar](jar-replay.md), [backups that eviction could not drop](backups.md), and [duplicate checkpoint chunks on the heap](blocked-tasks.md#send-queues).
`BlockedTickTest`'s wrong count depended on one seed's order of tasks, and had begun to fail. It now runs eight seeds, of which at
least one must need the second execution, and requires that each run completes.

### The timeout of round 9

Three more rounds ran on 5 cores, partly beside builds and tests. The check was unchanged.

| Round | Build | Seed | Faults | Requests | Runs | Longest time of a jar's run, of 600 s | Outcome |
|---|---|--:|--:|--:|--:|--:|---|
| 11 | e2254eec, without a fix | 3102 | 325 | 49,601 | 47 | 333 s | No violation |
| 12 | aa4001e6 | 3102 | 306 | 46,840 | 46 | 290 s | No violation |
| 13 | aa4001e6 | 2027 | 374 | 51,850 | 41 | 378 s | No violation |

Round 11 did not reproduce the timeout, but its statuses show the two causes.

- A jar's run reserves 256 MiB on each of the 5 machines, and all runs together may reserve 1,912 MiB. So the two clients' jars execute in
  turn, and each one's 600 s include the other's run. The reason often says "Waiting for CPU" meanwhile, although those slots belong to runs
  that could be pre-empted.
- Each round of faults pauses one model process and kills another, and a new JVM takes seconds on overloaded cores. A jar's run then commits
  nothing for 12 to 25 s, and the next round starts after one tick.

Build aa4001e6 admits a jar on three machines, and keeps its processes after a bit flip. The jars still executed in turn, because the first takes
all five machines and leaves 630 MiB of the 770 that the second needs. The first diagnosis had assumed 600 MiB per worker, of which executors get only 450.
Since round 11 passed too, rounds 12 and 13 do not show that the timeout is gone.

A second review of the changed tests found three that had become weaker, and restored them: the [share of verifications](differential-tests.md) among the
perturbations, stored deltas with frames of several windows, and the [dashboard's further kills](system-tests.md#the-dashboards-takeover-test). The simulation's count table,
both variants of `ReplayAllTest`'s single difference and `BlockedTickTest`'s replacement for replayed runs are at least as strict as before.

## With automatic snapshots and blob claims

| Round | Build | Seed | Cores | Faults | Requests | Runs | Outcome |
|---|---|--:|--:|--:|--:|--:|---|
| 14 | 21bdb902 | 4817 | 6 | 182 | 37,997 | 28 | No violation |

The check was unchanged. All 9,651 ticks and 69 files equal the build's reference engine, and all but those of `covid` were also compared with that of 0.2.0.
The two jars still executed in turn, and the later one ended after about 400 of its 600 s.

The check omits these promises of [guarantees.md](../docs/guarantees.md), besides those listed above: clock jumps, failed fsyncs, two outdated coordinators at once,
the loss of every copy of a graph, the marking of suspect ticks, and jars that crash, loop or exceed their memory. Nor does it check when blobs are deleted.

Reading found that a pause could cost an uncommitted snapshot [all of its copies](blob-deletion.md#blobs-whose-reference-comes-late). Round 14 includes the fix.

| Changed test | Verdict |
|---|---|
| `ArtifactTest`'s recovery from automatic snapshots | The rewrite was weaker, since no shard kept a replica. It also could not pass: without any worker the reason is "Too few machines", and it killed dead processes. It now requires the pause and the recomputation, beside intact replicas |
| `World.recordBlob` takes only intact content | Stricter: a damaged copy could pass for an intact one before |
| `BackupTest` | Follows a changed rule, but no longer required that coordinators free a finished run's backups. Restored |
| `AdmissionTest.dropsBackupOfACancelledRunForAWaitingRun` | Follows a changed rule, but no longer required that disk pressure drops only what is needed. Restored |
| `RunProbe` ignores a user's `resume` events | As strict: there were none before, and they would excuse commits during a pause |
| The dashboard's row for a failed coordinator | Removed with [its feature](time-lost.md#coordinators). The summary of a paused coordinator had lost its test too. Restored |
| `FramesTest`, `RunReassignmentTest` | Stricter |

The timeout that had prompted the rewrite of `ArtifactTest` was not reproduced. It was attributed to migrations, but there are two other candidates. The test killed the
workers directly after a snapshot, whose tick was the committed one in one trial, and such a snapshot is loaded without a recomputation. Also, it awaited a `pause`
event, which keeps only the first reason of a pause. The test now depends on none of the three.

A blob that is damaged before its rename counts as verified. That is no defect: it equals damage directly after a verification, and every reader checks the hash again.

## With deprioritized runs and the rules for mass restarts

| Round | Build | Seed | Faults for | Faults | Requests | Runs | Ticks | Outcome |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 15 | 2d4b1252 | 7351 | 720 s | 224 | 54,268 | 63 | 32,696 | No violation |
| 16 | The same, patched | 9173 | 300 s | 172 | 35,611 | 37 | 18,005 | No violation |

Both ran on 8 cores beside the test suite, and the check was unchanged. Round 15 also compared 30,290 of its ticks with the reference engine of 0.2.0.

Neither the check nor the simulation deprioritizes a run: the check has no run of 1 GiB, and the simulation ignores `setDeprioritizedRuns` and the order of `TickTask`s.
Round 16 therefore used a patch, which is not kept:

- Half of the runs were deprioritized, and the halves alternated every 7 s. The limit was 1 MB/s per thread, and a flow was heavy from a backlog of 8 KiB.
- `executeAfterCallback` halted the process if called outside a callback, where its task could have waited indefinitely. It never did.
- The commit log took a snapshot every 16 entries, and had segments of 32 KiB. Leaders sent 16 snapshots.

Its one `divergence` event directly followed a bit flip in that shard. Faults beside a large run that saturates the CPUs remain unchecked.

Reading found no defect.

| Suspicion | Why it is wrong |
|---|---|
| A removed unconfirmed member holds a copy that a commit counted | A commit counts only members that have confirmed their placement. An orphaned replica is deleted only beside three complete ones |
| `awaitsReturningHolders` waits forever if no holder is left | `PrimaryRule` still reports the missing replica, and the snapshot of the recovery ends the wait |
| A timeout fails a deprioritized jar | A tick has no timeout, an overdue call is measured in CPU time, and the kill of a paused process is not counted |
| A run outweighs its own recovery or second execution | The recovery precedes it, and the second execution has its `CpuShare` |
| The rate limit makes peers appear unreachable | Requests and acknowledgements are never paced |
| A received snapshot replaces the directory in which a member is writing its own | Not excluded, but the failed write only stops that Raft member, as any storage error does |
| Records of 0.2.0 are misread | The appended `minMachineBytes` is read as 0. A stored `tickLogBytes` is the former upper bound, which affects only disk estimates |

| Changed test | Verdict |
|---|---|
| `ArtifactTest`'s recovery, 21bdb902 against the version before d5e2a63e | Stricter: the same four disks are lost, and it also requires the pause at the committed tick and its recomputation. The surviving worker now restarts, so it keeps no executors |
| `MemoryCorruptionTest`'s globals from an unverified result | Stricter: the eight former trials keep their comparison, and eight forced ones must each discard ticks, instead of one in all |
| `TickTasksTest`, deleted with its class | Its orders and its deadlock are now in `FairTaskQueueTest` and `NodeRuntimeTest` |
| The deferral of log records, now in `VerificationQueueTest` | Follows the changed timer, which it requires to expire after exactly 50 ms |
| The simulation's graph without its origin | Keeps the former workload |
| Browser tests are skipped without `chromedriver` | `.ci/run` fails without it |

## Round 17

It ran on e7d0ae1a with seed 7319, and was stopped after 160 faults, before its history was checked. It has no verdict. Its review found the
[stalled replication](traffic-pacing.md#a-deleted-runs-snapshot), and accepted that the simulation records a blob's content before damaging it.

## After 0.3.0

Each round had 4 coordinators and 5 workers on 3 cores of a loaded machine, one network namespace per process, and a new seed.
The workload gained two scenarios with the event method, one of them without output tables so that the kernel tabulates its changes.

| Build | Seed | Faults for | Faults | Requests | Runs | Ticks | Workload | Outcome |
|---|--:|--:|--:|--:|--:|--:|---|---|
| 13316aef | 5101 | 150 s | 33 | 6,332 | 22 | 5,629 | 3 runs at a time | No violation |
| d4110b47 | 6203 | 330 s | 73 | 12,911 | 146 | 24,165 | 3 | No violation |
| 784c8a83 | 7417 | 210 s | 56 | 6,892 | 94 | 16,306 | 1, since only a run alone gets reserves | No violation |
| 784c8a83 | 8527 | 330 s | 54 | 17,424 | 121 | 12,338 | 4, also a jar | No violation |
| beb5a559 | 9631 | 130 s | 25 | 4,649 | 80 | 11,102 | 3 | No violation |

These rounds had no power loss, archive, vector loop or concentrated run. Scripts on real processes covered the last three, with
pauses, kills and empty disks but without partitions:

| Subject | Check | Outcome |
|---|---|---|
| The main job's scenario | 20,000 ticks of 8,000 people on 4 machines, under 11 and 5 faults | `ticks.csv` equals that of 0.3.0's reference engine, and `verified_tick` is 20,000 |
| The upgrade | A cluster of 0.3.0 with finished, paused and running runs, forks and snapshots; a kill during its recomputations; then archives of three runs, restored elsewhere | Ticks, transitions and exports equal those of 0.3.0 |
| `per_tick` | Four examples and a fork of each, on both releases. The reference engine shares the model, so it could not show a changed rule | Equal, except for the added rows of zeros |
| Concentration | 16 workers, in a build patched to give a small graph all of them; pauses of a shard's three members, and drains | 30,700 ticks in two runs equal the reference |
| Vector loops | Workers with AVX-512, AVX2 and the scalar loops execute each other's ticks of six scenarios | No difference |
| The event kernel | 800 random models of 2 to 17 states, with forks and the vector loops, in the differential test | No difference |
| Archives | Loss of all workers' disks, a kill of the cluster, restored forks, and reads during updates | **One defect**, below |
| `--drain-timeout` | SIGTERM to one worker and to three of four; a kill just after a SIGTERM | The drains are undone, and the run equals the reference |
| Simulation | 1,160 runs of new seeds in six modes | No failure |

**A restored fork of a fork could hang the coordinator**, again after each restart. `RunSpec.mapLineage` rebuilt an origin from the
unchanged spec whenever its ancestor had changed too, so the run kept its parent's id from the other cluster. It was restored under that
very id, and the walk over its ancestors never ended. With any other id, it would have been taken for the fork of an unrelated run. The existing
test had only one ancestor. `ArchivingTest.keepsNoRunIdOfItsClusterInForkOfFork` fails without the fix.

| Changed test | Verdict |
|---|---|
| `LargeRecordTest` requires a small state instead of a catalog page | As strict for the limit that it guards. It now also requires that the state was large before |
| `RunCleanupTest`, `CatalogSimulationTest`, `CommitRuleTest`, `DeferredVerificationTest` | Follow renamed or moved data, or add faults |
| `MiscalculationTest` injects again if a reserve got the fault | As strict: each injection must be reported, and one must discard ticks |
| `MiscalculatingWorkerTest`'s pair | Now names the identified machine. It allows one identified follower, because a reserve also executes |
| `DamagedProgramTest` has no memory for reserves | Keeps the replay that it tests |
| `TraceTest`'s balancing has another synthetic load | Its limits are unchanged, but it no longer covers punctual machines that are short of CPU time, where migrations gain nothing |
| `WorkerFailureTest.replaysOnlyShardsOfKilledWorker` | It failed at a load of 150, when a second worker missed the failure detector's timeout. Replays must now equal the takeovers from the killed worker and from those logged as silent, and must spare some shard. Checked separately from its author |

## With tasks, tokens and the event method as the default

Four rounds had 4 coordinators and 5 workers on 6 cores of a machine at a load average of 140 to 350. Each process had a network namespace, and ext4 on a
disk that drops a random part of its unflushed sectors at a power loss. Beside the runs and forks, a user with a token of their own repeated sweeps of tasks.
That client was killed at random, and its files were compared with those of a local sweep. From the second round, one epidemic had doses by stratum.

| Build | Seed | Faults | Power losses among them | Requests | Runs | Ticks | Sweeps | Outcome |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| 2f59ae6d | 2311 | 113 | 16 | 12,727 | 59 | 5,815 | 1 | No violation |
| 57dfeaae | 3517 | 74 | 10 | 7,728 | 36 | 5,339 | 1 | No violation |
| ead2bd2c | 8629 | 205 | 22 | 20,239 | 130 | 13,856 | 2 | No loss or wrong answer. **One download failed** |
| 502f4037, after the renaming of packages | 9743 | 56 | 4 | 6,860 | 43 | 6,829 | 1 | No violation |

**A coordinator answered with status 500 while it was stopping.** The response came about a second after SIGTERM, had no JSON body, and left no error in the log, so it was
probably Jetty's. Clients do not retry that status, and `results` exited with status 1. Three restarts under 24 concurrent requests did not reproduce it, nor did three of 0.3.0. It is
not fixed; see [the leads](leads.md#storage-and-coordinators). The last round does not answer it.

With seed 8629, one worker also found 268 damaged blobs after a power loss, and no result was affected. The likely cause is the check itself: 95 s earlier it had restored that disk from an older copy without
an fsync, on a machine that keeps dirty pages for 600 s.

Sweeps took 115 to 278 s under faults. In the first two rounds they competed with runs of an equal or higher priority, and so got only idle CPU time; the later rounds put them above all runs.
Pauses and partitions lasted at most 24 s. These rounds had no jar, archive, heavy shard, full disk or added network delay.

A round of `system-tests/independent-check` (ead2bd2c, seed 4723) has no verdict: after 30 faults, a copy of the build overwrote the native libraries of its running processes. By then its workers had
scrubbed for 90 s without reaching the last corrupt history. At their rate, about 70 of 420 blobs in 40 s, they might have missed its timeout of 120 s.

Scripts on real processes found no loss, wrong answer or hang:

| Subject | Check |
|---|---|
| Upgrade from 0.3.0 | Finished and paused runs, forks of forks, an archive, results and sweep directories keep their digests. New forks keep `per_tick`, and a new run names `event`. An interrupted local run and a sweep start anew, as documented |
| Lineages | 30 forks with their parents deleted, then the loss of all worker disks: results, exports, forks of early ticks, an archive and its restoration |
| Continued sweeps | `covid`, `measles` and `realistic` in four steps equal one sweep. Resampled continuations are equal with and without a cluster |
| Tasks | Stopped and killed task processes, a killed worker and coordinator, a stopped client, a drain, and the loss of all worker disks |
| Tokens | Another user cannot pause, cancel, delete, reprioritize or archive a run, or change a sweep or its members |
| `calibrate`, `hub.csv` | Four kills and changed data give the files of a fresh directory; three forms of one data file give one posterior; the hub's totals equal those computed with pandas |
| Timed edges | Shuffled, spreadsheet and Parquet files give one digest. A run with three lost disks, its fork and a sweep equal the reference. Times such as `14:30` were refused, and are now read. `NA` in place of an empty label reorders parallel edges, which changes their random values |
| Inputs by stratum | Doses and seeds equal their files in every stratum and day; seven invalid files are refused with their line |
| Heavy shards | Three shards of 69 MB under pauses, kills and lost disks, with a deleted parent and damaged hard links to a snapshot |

| Changed test | Verdict |
|---|---|
| `WorkerFailureTest.replaysOnlyShardsOfKilledWorker` | Had become weaker: it excused a second worker that was unavailable for any cause. Restored |
| `BitFlipTest` | Slightly weaker. It repeats a flip whose executor was closed first, so a migration can hide a single missed detection that changes no result. The repeats were unbounded, and are now limited to three attempts |
| `causeTakeover`, `waitForFirstPrimary` | As strict: a signal is repeated only if the events show that it missed |
| `recomputesShardAfterLossOfAllItsMachines` | Up to three losses, but one must now cause a recomputation as well as a pause |
| The dashboard's zoom and link tests | The same assertions, and the zoom test also requires a resize. They no longer cover a refresh during a pointer action |
| `CheckpointResourcesTest.chargesFirstCheckpointsOfForkToBudget` | The same limit, on a disk without hard links. `ForkStartTest` covers the links |
| `DurabilityOracle` | As strict: a linked snapshot counts only with its durable marker |
| `longForkChainStaysDecodable` | Stricter: 100 ancestors, each checked after decoding. A second test keeps the limit of 25 for older lineages |
| `StandbyWaitTest`, `VerificationTrackerTest`, `ReplicaNode`, `MiscalculatedSweepTest` | Follow changed signatures, and add cases |
| The simulation's `Workload`, tests of stored runs, `CorruptionTest` | Keep their workloads by naming `per_tick`. `CorruptionTest` adds the event method |
| `SweepCommandTest` | Its tests of runs pass `--separate-runs`, and tasks have their own |
| `TraceTest`'s balancing | The same limits. Its first tick has no lateness, so that the new first placement leaves the balancer its former work |
| `HeavyRecoveryTest`, which is new | Its default fell from 20 seeds to 8 |
