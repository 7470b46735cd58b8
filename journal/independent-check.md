# Independent check

A review of `protocol`, `storage` and the commit log against the documented promises, followed by recorded histories
under faults. Each history was checked twice: by `tickgraph check`, and by a separate script that shares no code with it.

## Histories

| History | Build | Faults | Record |
|---|---|---|---|
| Local 1: 4 coordinators, 5 workers | 5353e19 | 8 rounds | 21,520 requests, 22,245 ticks |
| Local 2 | b76942d | 13 rounds | 36,650 requests, 41,429 ticks |
| Local 3 | 4393061 | 6 rounds | 24,306 requests, 22,282 ticks |
| Real: 4 coordinators, 16 machines with 3 workers each, 8 runs | Before the fixes below | About 215 | 83,887 requests, 200,008 ticks |

A local round pauses, kills, empties or rolls back two workers and a coordinator. Some rounds instead kill the whole
cluster, kill four workers, or destroy a shard's replicas (history 1) or every worker's disk (later ones). The load is a
`signal-audit` run, an endemic run with a transition list, and two clients that submit, pause, fork and delete short
runs. The script's own time limit interrupted history 2 during its last export. That export and the checks after it
were completed on the same record and data directories.

## Promises

| Promise | Checked on | Outcome |
|---|---|---|
| P1: committed ticks equal the reference | Digest and counters of every tick; locally also exported states | Holds |
| P2: each signal is applied once, in T+1 | Signal counts and `signal-audit` digests | Holds |
| P3: committed ticks are durable | All; a reported tick is readable, unchanged, on other coordinators | Holds |
| P4: the committed tick never decreases | All clients and coordinators, in real-time order | Holds |
| P5: pauses without capacity, and resumes by itself | Four of five workers killed; one real pause | Holds |
| Two workers and a coordinator may fail at once | Local: commits continue before any of them returns | Holds |
| A coordinator with an old or empty disk rejoins; the whole cluster restarts | Local | Holds |
| Lost replicas and output parts are recomputed; a coordinator keeps the graph | Local: all worker disks destroyed, 38 and 56 s without a commit | Holds |
| Each output row appears once | Local: 256 MB of transitions and `rt.csv` equal the reference | Holds |
| One run per request id; no commit after a pause; a fork without overrides equals its parent | Local | Holds |
| A deleted run is gone, and its replicas are freed | Local | Holds |
| No process exits by itself; no request gets status 500 | Local | Holds |
| Healthy shards never roll back; power loss, one-way partitions, clock jumps, failed fsyncs; `verify = "all"`; two rolled-back coordinators; blob deletion | Not in these checks; reviewed in the code only | Not checked from outside |
| Checkpoint budget, hub fan-in, stragglers' cost, TLS | Neither | Not checked |

Two observations on real machines could not be matched with a fault log. The longest gaps, 13.5 and 15.4 s, coincide with
failed requests to all four coordinators. One run paused for 5 s because three shards had no reachable current replica,
then resumed with the correct tick. Three overlapping faults explain that, and so do two after a replica was passed over.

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
| A fork may change the columns of an ancestor's table | Code; `ArchiveTest` | Checked against all ancestors at submission |

A wrong guess: that a checkpoint without an fsync before its commit is unsafe. It has a temporary name, is synced through
the same descriptor before its rename, and the log is truncated only after the directory's fsync. No defect was found
in the Raft code or in blob deletion.

A jar's bytecode is now instrumented against `System.exit` and a full heap; see [model-isolation.md](model-isolation.md).

## Two test changes

- `repeatsFewChunksOnSlowLink` had become weaker for the one case that failed (216 s instead of 180 s). It now requires
  both limits, and the transfer takes 178.7 s; see [blob-transfer.md](blob-transfer.md).
- The simulated client's new threshold is justified, since one machine and one coordinator hold two copies. But it also
  accepted two losses that left a copy intact. It now needs a worker's and a coordinator's loss, and in every case that
  no disk has an intact copy. Seeds 0 to 199 pass.
  A later change counts the machines at the upload, since a joining machine's disk may be full. That is correct, but
  after exactly two losses this rule no longer notices a graph that was never copied to a healthy joining machine.

## Second check, on real machines

It followed the speed work: frame relay, deferred graph copies, log back-pressure, histories in blobs. The cluster had 4
coordinators and 22 or 32 machines of 2 cores with 3 workers each, with default settings and TLS.

- **Load.** `endemic` on 50 million people, and uncombined `signal-audit` on 1.5 million in 96 shards. Both were cancelled
  after the faults. Two clients kept submitting, pausing, forking, exporting and deleting short runs, some with
  `verify = "all"`.
- **Record.** Each of the two long runs was polled on every coordinator, by the separate script and by `tickgraph check`.
  Digests and counters of all ticks, exported states and output tables were compared with the reference engine's.
- **Faults.** Two seeded schedules ran independently, so their faults overlapped. One cut power, paused machines,
  partitioned the network, dropped 20% of packets and limited disks to 20 operations per second. The other killed and stopped
  processes, and filled, emptied and rolled back disks. Processes were restarted; nothing else was repaired.

| Round | Build | Machines | Faults | Ticks of the two runs | Longest commit gap | Outcome |
|---|---|--:|--:|---|---|---|
| 1 | da3014a | 32 | About 150 | 7,358; 31,067 | 34.9 s: power loss of all machines | No violation |
| 2 | 61559b3 | 22 | 144 | 6,263; 28,592 | 17.9 s: three workers lost within 0.2 s | No violation |
| 3 | 1b59729 | 22 | 115 | 3,470; 14,536 | 6.0 s: no quorum | No violation |
| 4 | 498b653 | 22 | | 795; 2,896 | Permanent | **The commit log lost its quorum** |
| 5 | 498b653 | 22 | About 120 | 4,011; 15,700 | 16.0 s: no quorum | No violation |

Rounds 2 and 3 ended early, before their partitions, because a fix had changed the build. Their finished runs were
probably too few to move a history to a blob. In round 1 a mistake in the restart script left five machines down for minutes.
Round 5 added partitions and moved two histories to blobs. It had another schedule and does not answer round 4.
No single round has reached 200 faults.

### A full disk destroys a coordinator's vote file

In round 4 an election took place while one coordinator's disk was full. Ratis writes its term and vote to a temporary
file, and `AtomicFileOutputStream.close` renames that file even after the write has failed. `raft-meta` was left with 0
bytes, and the member could not start again although its log was intact. Two seconds later another coordinator's disk was
emptied, which alone is tolerated. Two usable voters remained, and nothing was committed again. No wrong answer was given.

Earlier rounds had filled coordinators' disks too. While the others have a quorum, a failed member is replaced by a
new copy, so such damage is never read. The first check's reading of the Raft code had trusted the library's atomic write.

`VoteFile` now keeps a hard link to the last term and vote that the member has acted on, and restores it if the file is
empty. That has a unit test, but the check has not been repeated with it.

Ratis writes `raft-meta.conf` in the same way, and **that is not fixed**. With that file emptied on all four voters after
300 commits, nothing was committed again. The same backup is not obviously safe here: after a snapshot installation it
would pair an old configuration with a new state.

### Findings without a broken promise

| Finding | Evidence | Change |
|---|---|---|
| After all workers' disks were full for 8 s, shards moved to other workers on the same disks | Round 1: 64 workers with primaries, 15 ticks in 25 s | A fault of most disks leaves no penalty. Not repeated on real machines |
| Every failed write was logged | Round 1: 20,000 lines | Repeated checkpoint errors are not logged; blob errors still are |
| Starved replay threads were reported as infinite loops | Round 1: 5 times | Their timeout is 60 s |
| The simulation's congested links do not delay relayed frames | Code | `OverloadTest` disables relaying and asserts that batches cross the links. The random fault still spares relayed frames |

### Test changes

No changed fault test is less strict. `PromiseChecker` compares a fork's first tick with the signal count recorded when
its predecessor was committed, where it used to read that predecessor again; it also checks restored histories.
`UserModelTest` now exits through reflection in `configure`, because a direct call is rewritten. The system tests' guard
port changes no assertion, timeout or workload. Planted bugs run against 400 seeds instead of 60, which had missed the
ignored epoch; 400 is the least that the test suite runs.
