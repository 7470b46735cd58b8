# Compute threads run at nice 5

## Problem

A worker has one compute thread per core, so its event loop competes with them just when it has batches to send. The
first version lowered only the disk lane, assuming that Linux runs a thread that wakes from sleep at once. It does not.

## Measurements

Two pinned cores, Linux 7.3, two compute threads with tasks of 0.7 to 2.1 ms, and 0.2 ms of event-loop work per result.
Microseconds from the end of a task to its callback; three alternating runs of 2,500 tasks on a shared VM.

| Option | Mean | p90 |
|---|---|---|
| Equal priorities | 539, 592, 641 | 2427, 2561, 2703 |
| Compute threads in `SCHED_BATCH` | 492, 542, 547 | 2173, 2330, 2381 |
| Compute threads with a 20 ms slice | 503, 518, 600 | 2393, 2465, 2772 |
| Event loop with a 0.4 ms slice | 398, 410, 428 | 1712, 1714, 1866 |
| Event loop with a 0.1 ms slice | 357, 368, 421 | 1561, 1641, 1937 |
| **Compute threads at nice 5** | 126, 181, 203 | 67, 121, 144 |

The short slice was expected to win, since it exists for this purpose. The likely reason that it did not: after a burst
of work the loop has exceeded its fair share and is not eligible, whatever its slice. p99 stays above 3 ms in all cases.

## Decision

Compute threads add 5 to their nice value and disk threads 8; raising the loop instead would need privileges. The cost
is that an unrelated busy thread in the same control group outweighs a compute thread three to one. The effect on whole
ticks has not been measured.

## Background threads under the idle policy

On 32 machines of 2 cores, workers were idle half of the time, yet in each tick some worker had a task stretched by about
15 ms. C2 still used 4% of a core after 90 s, so one of the 32 was nearly always compiling. Nice 16 for the compiler had
gained nothing ([barrier-tail.md](barrier-tail.md)): a thread of any weight keeps its CPU for a slice.

Policies were switched in the running processes of one new cluster, in shuffled windows of 3 s. The main job without
faults, ms per tick as the harmonic mean of 6 or 7 windows:

| Policy | ms |
|---|--:|
| As before | 34.6 |
| Coordinators' other threads 10 nice steps below the event loop | 33.7 |
| Also compiler and marking threads under `SCHED_IDLE` | 31.2 |
| **Also the disk, checkpoint and background replay threads** | 26.9 |
| Also every thread but the event loop 7 steps lower | 27.0 |
| The chosen row with unpinned compute threads | 30.1 |

Nothing further helped. With pauses, against 33.4 ms: a busy loop under `SCHED_IDLE`, to keep the virtual CPUs from
halting, 34.9; compute threads in `SCHED_BATCH`, 32.5. Log threads (29.9) and the coordinators' Raft and HTTP threads
(31.1) under `SCHED_IDLE` looked like gains, but pauses fell unevenly into those windows. By the trace's tick times in
windows of 1 s, both together gave 23.9 ms against 23.0. Adding a real-time event loop gave 24.7, a 0.1 ms slice for it
25.6, and compute threads under `SCHED_IDLE` 28.7.

`SCHED_IDLE` leaves a thread 1% of a busy CPU, which would stop compilation and checkpoints on a saturated machine.
`SlackScheduler` therefore applies it only while 12% of the CPU time is available to those threads. Linux lets a thread
leave the policy only with a nice limit of 20, so without that limit the scheduler does nothing. Its first version read
every background thread's CPU time four times a second, which cost 3.4% of a core with 8 workers on a machine.

## Where the policies had no effect

| Case | Change |
|---|---|
| All threads of a jar's child had one name, and the scheduler selects by name | A thread that serves a background caller has a background name |
| `cluster start` gave each process a session, and autogroup scheduling compares priorities only within one | One shell in one new session launches all processes. Staying in the terminal's session was rejected, because Java cannot give a child its own process group, and Ctrl-C would end the cluster |
| Root without `CAP_SYS_NICE` cannot leave `SCHED_IDLE` | None; the documentation was wrong |

The effect of these changes on tick times was not measured.
