# Restarting a whole cluster

## Problem

From process start to the next commit took 17 to 25 s; the goal is 10 s. **It is missed**: 17 to 21 s remained on real machines, before
the changes to [the CPU time of a start](#the-cpu-time-of-a-start).

`endemic` on 4 million people in 256 shards; 16 machines of 2 cores with 4 workers each, of which the run uses one worker on each of 9
machines; 4 coordinators. Every process is killed, the page cache is synced and dropped, and all processes start in the same instant. Unsynced
writes are thus not lost. The machines' speeds differ by a factor of 2.

| Seconds after the start | |
|---|--:|
| Coordinators have started | 3 to 11 |
| The commit log has a leader | 7 to 10 |
| Workers have started | 5 to 15 |
| Next commit | 19 to 25 |

One worker loads 5,300 classes in about 1.5 s, and four share two cores. After the slowest, every primary is rebuilt by code that is not yet
compiled, while C2 takes half a core. The phases run in sequence, and each waits for the slowest machine.

## Two defects

- **The run changed its coordinator up to 13 times.** A stalled run moves to a coordinator that reaches more workers, and starting workers
  reach the coordinators one by one. The comparison now uses the lowest count of the last 3 s. A delay before each move was rejected,
  because it would slow the failover from a coordinator that is really cut off.
- **The first plan came before the holders.** It waited only for workers that had sent a heartbeat, and so reported lost replicas and
  paused the run. It now waits until each shard has as many of its recorded holders as a commit needs, while workers keep arriving and none
  has an executor.

## Measurements

The builds alternated on one run, 50 s apart. The two fixes were not timed separately.

| Build | Next commit, s | Epochs per restart | Leader, s |
|---|---|---|--:|
| Before | 25.3, 20.1, 18.7, 20.8, 20.4 | 13, 2, 3, 3, 8 | 6.8 to 9.5 |
| Both fixes | 18.7, 18.6, 20.3 | 1 | 8.0 |
| Also start-up caches, except on two of the run's machines | 18.9, 19.4, 21.0 | 1 | 5.5, 5.9 |
| Also start-up caches, on all machines | 16.7, 17.0, 18.7 | 1 | 6.9 |

I expected the changes of coordinator to be the main cost. They mostly overlap the start of the workers, and the fixes gain about 1.5 s.

`bin/create-startup-cache` trains the ahead-of-time caches of [warm-up.md](warm-up.md) on a loopback cluster with TLS. The last worker of a
typical machine then starts after 6 s instead of 8. It is an installation step, because a cache is valid for one JDK and one set of jars, and
takes 40 to 100 s and 140 MB. A cache with an overwritten block fails its checksum, and the process starts without it. The script failed on 2
of 20 machines that were executing a run at the time, and discarded the message. It now shows it, and has a longer bootstrap timeout; that
this timeout was the cause is a guess. It succeeded on both machines when they were idle.

## The CPU time of a start

A local cluster with the same cores per process: two coordinators on two cores each, two machines of two cores with four workers each, 875,000
people in 56 shards, and TLS. The data and the jars are evicted from the page cache. The host was shared, and equal runs differed by up to 45%.

| Phase, in one restart of 15.3 s | Ends at, s |
|---|--:|
| The stored Raft members start | 4.2 |
| The commit log has a leader | 6.6 |
| The run has a coordinator | 7.7 |
| Meanwhile, the workers start | 9.4 |
| Logs are read, the first plan, loading the model, restore and replay | 15.3 |

A machine's workers used 26.5 of its 30.6 CPU seconds: 15.6 in the three without replicas, and 9.0 in C2.

| Cumulative change | Start of four workers on two cores, s | Verdict |
|---|---|---|
| None | 11.2, 8.4, 10.5 | |
| Netty's in-memory key stores are JKS, because PKCS12 derives keys from a password | 6.7, 8.8, 8.0 | Chosen |
| A record's method handles are created at its first use | 7.6, 7.0, 7.8 | Chosen. It defers about 300 generated classes, but the gain is within the noise |
| `Tier4InvocationThreshold`, `Tier4CompileThreshold` and `Tier4BackEdgeThreshold` times ten | 6.5, 7.3, 5.2 | Reverted; see below |

| Build, alternately on one run | Next commit, s |
|---|---|
| Before | 15.3, 17.5, 22.2 |
| The chosen changes, but with the JVM's default values of those thresholds on the coordinators too | 13.1, 14.4, 12.9 |
| The chosen changes and the higher thresholds | 10.5, 11.0, 11.3 |
| Also start-up caches | 9.3, 9.3, 9.5 |

On a new cluster, the chosen changes alone took 11.5, 11.1, 13.2 s, alternating with 13.3, 13.6, 15.9 s before them.

The higher thresholds may slow every run's warm-up. Six simultaneous pairs of local runs of 3,000 ticks had 136, 198, 150, 180, 149 and 151
ticks/s without them, and 123, 152, 179, 157, 151 and 150 with them. That is inconclusive, and restarts are rare, so they stay off until the
main job has been measured with them.

A leader first applies its log, in code that is not yet compiled. From the start of the Raft members to a leader took 2.7 s with about 200 entries,
and 4.3 to 5.2 s with about 900. A state that is smaller than its entries now gets a snapshot after 256 entries instead of 2,048; that phase
then took 2.3 to 3.7 s in nine restarts. A snapshot outlasts the build that wrote it, so this comparison did not alternate.

| Without a clear gain | Next commit, s |
|---|---|
| Loading the model before the first placement | 14.2 and 20.3, against 15.1 and 18.1 |
| No C2 for the JDK's class file, class loader and jar packages | 17.4 against 18.8, one run each |

[mass-restart.md](mass-restart.md) has the changes to the planner.

## Not tried

- The stored Raft members need 2.3 to 3.9 s from their start to a leader, and start only once a quorum of processes answers.
- Workers open their logs and load executors only when a coordinator asks. Doing so at their start would overlap the election.
- Three of the four workers of a machine have no replica, and take three quarters of its CPU time while they start.
