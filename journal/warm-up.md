# The start of a run on new processes

## Problem

At 5bd9ed4 the first commit took 10 s, and ticks stayed slow for three minutes. Per-thread CPU samples of all machines
showed three causes.

| Cause | Evidence |
|---|---|
| Compilation | C2 used 17 s per worker: 43% of a core at first, and 4% after 90 s |
| The coordinators' copy of the new graph | 64 MB/s from two workers at a time, for 100 s or more, partly into the run's own coordinator |
| First touches of memory | Half of the time of loading a graph file is the kernel clearing pages that the host must first supply |

The long tail of compilation is handled in [thread-priorities.md](thread-priorities.md). The copy now avoids coordinators
that drive a run, and is paced and spread over many sources while runs are live. Neither of these two was timed alone.

## The ahead-of-time cache

JDK 25 can store linked classes and method profiles from a training run. One cache per role was trained on a local cluster
(1.2 million people, 2,000 ticks) of 45ebd47. The main job's first 1,000 ticks without faults, alternately, on new
processes:

| | With the caches | Without |
|---|---|---|
| First commit, s | 6.2, 6.6 | 8.8, 9.0 |
| Wall time, s | 44.6, 44.0 | 51.1, 50.0 |
| ms per tick after tick 100 | 31.7, 30.9 | 31.7, 32.5 |

I expected the profiles to save most of C2's time. They only start it earlier; the cache holds no code.

The gain of 6 s is about 1% of the main job. Training and assembly take a minute, the files have 165 MB, and they are valid
for one JDK build and one set of jar timestamps, so a release archive cannot contain them.
`bin/create-startup-cache` creates them on the machine; see [restart-time.md](restart-time.md).
