# The time until the first commit

## Problem

On the standard cluster, with new processes and the graph on the workers, the first commit took 10 to 14 s. The target is 4 s.
The ticks after it are slow too: the first 100 took 100 ms each, and those after tick 800 took 20.

The timeline comes from [the trace](../docs/tracing.md), each JVM's log of loaded classes, and per-thread CPU time every 0.25 s. It shows the event
method on 32 primary machines: one run before, on one cluster, and two runs after, on another, where the old build took 9.9 s in between.

| Seconds | Before | After | Cause | Change |
|---|--:|--:|---|---|
| Client, until its request | 1.7 | 0.9 | The TOML, JSON and TLS libraries load in sequence | Three threads load them in parallel |
| Validation | 0.7 | 0.2 | 700 classes of the model | `EnginePreloader` |
| Admission, first polls | 0.7 | 0.6 | Classes; two collections that grow an idle worker's heap | The heap grows when a graph arrives |
| First plans | 1.5 | 0.8 | A plan in the interpreter took 0.8 s of the event loop. The coordinator missed its heartbeats and lost the run, once or twice, to another cold one | That plan runs on the compute thread |
| Workers load the model | 0.65 | 0.15 | Classes | `EnginePreloader` |
| Loads and tick 0, on the last worker | 5.2 | 2.4, 2.7 | Most of a load is the kernel's time: the host must first supply each page, at up to 20 ms per MB | `GraphPreloader` |
| Standbys, until the commit | 0.55 | 0.8, 1.3 | They used to load while the last primary did | |
| **First commit** | **10.9** | **6.6, 6.7** | | |

I expected the copying of graph files, their verification and setup rounds to matter. The first placement copies nothing, SHA-256 takes 15 ms per
shard, and this scenario has no setup round.

With the [compilers' changes](#the-compilers) and a planner that is also warmed up, later runs took 5.1 to 8.6 s, and 0.3.0 took 10.5 to 12.7 s between them. **The target is missed.** In the run of 5.9 s, the run had
a coordinator after 2.2 s and a plan after 2.9 s, tick 0 took 1.6 s, and its standbys, which start after it, 1.4 s. All of that is code in its first execution, on two cores.

Both preloaders start when a client stores a large graph, and work in the idle time of its replication. They move work before the submission and
do not remove it. A run that comes over 30 s later, or after a restart, loads its graph as before. Small clusters, whose processes share cores, preload nothing.

## The compilers

Half of the compute threads' samples in tick 0 were in the interpreter. `SlackScheduler` had confined C1 to idle time, and a start has none. With two cores C2 has one
thread, which spent 3.5 s per worker on one method of the kernel, with all of its vectorized loops inlined, and 2 s on another.

Five groups of workers had different options within each of three runs, in rotation, because whole runs differ too much. Executor time in ms per shard and tick, as the
median of 19 or 20 workers:

| Options | Tick 0 | 1 to 9 | 10 to 29 | 30 to 99 | 100 to 199 | 550 to 700 |
|---|--:|--:|--:|--:|--:|--:|
| As before | 352 | 5.7 | 8.1 | 3.4 | 2.1 | 1.54 |
| C1 is not confined | 219 | 6.3 | 10.7 | 5.0 | 2.4 | 1.57 |
| Also no inlining in those two methods | 226 | 6.0 | 7.0 | 2.1 | 1.9 | 1.65 |
| Those two, and two threads for C2 | 198 | 6.4 | 5.6 | 2.1 | 1.9 | 1.62 |
| Those two, and a preloading run of 16,384 people and 20 ticks instead of 128 and 3 | 139 | 4.7 | 6.4 | 2.2 | 1.8 | 1.62 |

All but the inlining were adopted. That one seems to cost 4% for the rest of the run.

Half of those long compilations are on-stack replacements, which a loop over one batch does not need. In four more runs with three groups, `Tier4BackEdgeThreshold=2000000` gained nothing.
With `Tier4MinInvocationThreshold=100` as well, tick 0 took 121 ms instead of 159, ticks 200 to 399 took 1.5 instead of 1.8, and the others were equal. That is a second
or two of the main job, and its effect on other models is unknown, so it was not adopted.

## Not built

| Option | Why not |
|---|---|
| Loading all of the protocol's classes in advance | Five of six classes on the coordinator's path are lambdas and method handles, which only their first call creates |
| A whole simulated run at each start | It would link those too, but put the simulation into the product |
| Ahead-of-time caches by default | They gain 2.5 s, but [cannot be shipped](warm-up.md#the-ahead-of-time-cache) |
| Mapping the graph files, whose pages the host has already supplied | A damaged file would change under a running executor |
