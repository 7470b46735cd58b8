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
