# A sweep's members as tasks

## Problem

A sweep's member was an ordinary run. With 100,000 people it cost 1.49 CPU-seconds on a cluster and 0.21 locally, and 0.27 s with a single
tick. [Earlier profiles](sweep.md#through-a-cluster) put nearly half of that in the coordinators: a barrier per tick, polls, commits, three
logs, standbys and a final snapshot. All of that protects a run's progress, and a run of seconds has none worth protecting. The client also
submitted only 32 runs at a time, so a sweep stopped with its client.

The targets were 1.3 times a local sweep's CPU time, and 50 ms of fixed cost per run.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| Who writes the result files | The first worker, with the local sweep's `MemberWriter`. The second computes only the hashes of the ticks | The client, from raw rows: it would be the bottleneck of a large cluster. Both workers: it doubles the encoding, which a local sweep does once |
| Where a task executes | In one child JVM per sweep and worker | In the worker's JVM, which would save one warm-up of the compiler and share the graph with runs. But table sorts take the heap whose pauses delay every run's barrier, and freeing memory for a run would need the tasks' cooperation |
| What the commit log holds | One record per sweep: a blob of inputs per 256 tasks, and a reference per result | Assignments: they are soft state that the workers report to a new leader |
| `export` and `fork` | Each task has a run id. The first request that names it creates the record of a completed run, with the task's digests and no snapshot | A record for every task, which is the cost that tasks avoid. Submitting the member again under another id, which would break `cluster-runs.csv` and compare nothing |
| Tasks that a changed sweep file no longer has | Each command is a session, and only the tasks of the latest are started | Executing all: thousands of obsolete tasks would precede the new ones |
| Priority against runs | Nice 5, like a compute thread, and nice 19 while the worker serves a run of at least the sweep's priority | Always nice 19: on a machine with other users' processes, a sweep would get about 1% of a core |
| Prefetching assignments | None. A free slot costs one round trip | A queue per worker, which would delay a higher priority |

Jars remain runs. Their tasks would need the limits on processes, the detection of loops and the diagnosis of nondeterminism that runs have.
A fork executes its parent's ticks again, because workers keep no states.

## What the simulation found

`SweepTaskTest` found three errors in the first version, two of them in 3 of 300 seeds of random faults:

- A new leader assigned work before all workers had reported theirs, which repeated an execution. It now waits for their reports, for one poll.
- `replicateBlobs` succeeds with one copy while only one machine is live, so a result was committed with a single copy. It now needs two.
- A wrong machine and a right one used up a task's six attempts while the third was down, which failed the sweep. The task now waits for the third.

## Measurements

`benchmarks/driver/sweep_cost.py` alternates a local sweep and one on a local cluster. Four coordinators, the workers and the client
shared four logical cores of a machine whose load average was 120 to 200, which about doubles CPU times: a local run of one tick took
41 to 54 ms, against 29 ms earlier. The tables and reports were identical throughout.

`covid` for 364 ticks on 100,000 people, a scaled-down `ensemble` (a), with two workers of two threads. CPU-seconds:

| Runs | Local | Cluster | Of those: workers, coordinators, client | Ratio |
|--:|--:|--:|---|--:|
| 100 | 262, 251 | 467, 459 | 375, 63, 28; 370, 62, 27 | 1.8 |
| 200 | 428 | 658 | 532, 89, 37 | 1.5 |
| Each further run, from the difference | 1.72 | 1.95 | | 1.1 |

Both sweeps miss the target of 1.3. Most of the excess is constant: each task process compiles the engine, for over 30 CPU-seconds, and
four idle coordinators take 0.2 cores. If the difference holds, which rests on one sweep of 200, the ratio falls to 1.3 near 550 runs.
1.95 s per run is 19 million person-ticks per second of CPU time, without faults and without the start. One million people were too slow
to measure on this machine.

The fixed cost, from runs of one tick with three workers, misses its 50 ms:

| Version | Runs | Local, ms per run | Cluster, ms per run |
|---|--:|--:|--:|
| A commit and a poll every 100 ms | 1,000 | 54, 50 | 267 and 241 on a new cluster; 172 and 196 in its second sweep |
| Every 50 to 500 ms, by the number of pending tasks | 3,000 | 41 | 146 on a new cluster: 55 in task processes, 46 in coordinators, 27 in workers, 18 in the client |

The rows differ in their size too, so the gain of the longer intervals alone is unknown. What remains beside the execution is mostly the
result's blob: three synced copies, a fourth on the coordinator that serves the download, and their inventory messages to every
coordinator. Packing a worker's results into fewer blobs is the next step.

A process that is idle now serves the next sweep on its graph for two minutes, so that a calibration's generations do not each pay the
compiler. Its gain was not measured.

A run's rate beside a sweep is not established. The task processes had nice 19 as intended, but the run's rate alone varied from 0 to
14 ticks per second with the machine's load.

A sweep of 300 runs on four workers met 13 faults: killed workers, task processes and coordinators, pauses of 6 s, and erased disks. All of
its files equalled the local ones.

## Not built

A member that does not fit one machine is still a run on as many machines as make it fastest. Giving it the fewest that hold it
changes admission, and needs a real cluster to judge. A sweep does not pre-empt a run for memory, whatever its priority.
