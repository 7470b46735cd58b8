# Restarting a whole cluster

## Problem

From process start to the next commit took 17 to 25 s; the goal is 10 s. **It is missed**: 17 to 21 s remain.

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

## Not tried

- The stored Raft members need 2.3 to 3.9 s from their start to a leader, and start only once a quorum of processes answers.
- Workers open their logs and load executors only when a coordinator asks. Doing so at their start would overlap the election.
- Three of the four workers of a machine have no replica, and take three quarters of its CPU time while they start.
