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
