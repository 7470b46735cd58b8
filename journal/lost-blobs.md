# Corrupt, missing and evicted blobs

## Problem

An outside review of 0.2.0 found five ways in which stored state was lost or a run stopped for good.

| Fault | Evidence | Cause |
|---|---|---|
| Rolling corruption | Seven processes restarted in turn, each with one flipped bit; 6,001 committed ticks became unreadable | The catch-up before voting checked that a file existed. Nothing read a finished run's copies |
| Staggered restart | Three holders returned after 56 s, and an export recomputed the run | A snapshot was unregistered after 45 s without a live holder |
| Fork inside a lost history blob | `QUEUED` for good | Its recomputation ends inside the blob, so it can never reproduce the blob's hash |
| Failed export | A healthy run became `FAILED` | Any second failure of a recomputation failed its target |
| Full disks | The eleventh of 16 runs paused for good beside 700 MB of droppable snapshots | See [eviction](#eviction) |

## Verification and scrubbing

The catch-up now waits for verified copies. Verifying every blob before a worker starts was rejected without a trial: a restart would
take as long as reading the whole disk. A scrub at 8 MiB/s, smallest blob first, reaches the histories early. It hashes outside the
store's per-blob queue, since a low-priority task there would delay readers, and the store rechecks what it finds. Its effect on tick
times was not measured. It reads through the page cache, so it sees damage on the medium only once the pages are evicted.

## Missing snapshots

| Option | Verdict |
|---|---|
| A longer timeout | Any timeout loses to a longer outage |
| Mark the snapshot as missing in the commit log, and unmark it later | Designed, not built. Catalog pages would need the mark, and two coordinators with different views would flip it |
| **Keep it registered; each `Recompute` names the snapshots that its proposer could not find** | Chosen. No stored state can be stale |

An export starts its recomputation at once, and the leader deletes it if the holders return. The first test of that showed that output
parts were recomputed needlessly too, so the rule covers every goal but recovery. The cost is that the surviving blobs of a lost snapshot
stay on disk until it is replaced, evicted or deleted. A drain ignores blobs without a live holder, or it would never end.

On local processes, the coordinators and the one worker without a copy of a final snapshot were restarted, and the other three workers
75 s later. Release 0.2.0 then recomputed the run for an export; the new code served the stored files. The first two attempts passed on
0.2.0 too, because an export before the restart had left a copy on a coordinator.

## Lost histories

Failing the fork would have ended the wait, but left the parent's ticks unreadable. Instead the run that stored the blob recomputes all of
its ticks, under the new goal `HISTORY`, and the SHA-256 verifies them. The fork fails only if that is impossible. `HistoryFile` keeps
version byte 2, because a blob of 0.2.0 is restored only from identical bytes. A blob of 0.1.0, which included events, cannot be restored.

## Failed recomputations

The obvious fix was one condition in the state machine. It would have changed the effect of stored entries, and coordinators that replay
from different snapshots would have disagreed on whether a run had failed. Hence format version 3. A spared target also keeps its failed
recomputation, which would have blocked later exports and the listing of outputs; the leader now deletes it after 60 s.

Two older defects showed afterwards. A completed or cancelled run whose recovery failed twice stayed live for good, since a terminal run was
only marked. It is now retired with the reason, and keeps its phase. Repeating the recovery was rejected: its failure is usually
permanent. And a failed first attempt waits for the comparison of its ticks before it is replaced, so exports now ignore its failure.

## Eviction

Eviction made room for waiting runs, by their estimates. But an idle cluster starts a run at once, and the run then paused with 59 to 97 MB
free on each of five workers, because placement also reserves the log limit of each replica. Copying that formula would have left the next
difference between the two, so a stall itself now drops snapshots of any size, one run's replica size every 10 s. A waiting run that
"can never fit" was also ignored, although the snapshots were the reason.

The review suspected that eviction and pre-emption delete state that cannot be recomputed. It was right: pre-emption had no check, and
eviction recognised only runs of 0.1.0, by a missing traffic estimate. Both now require that the run and its ancestors have the current
scenario version, and no failure. Asking the model whether a corrected rule applies would spare fewer runs, but needs a jar's code in the
scheduler. A snapshot that is evicted today can still become irreproducible if a later release corrects a rule.

## The simulated disk loss

`SimulatedCommitLog.handleDiskLoss` gave a voter its history blobs back if a second voter lost its disk before the first had caught up. It
had been added after one seed failed, and is removed. Seeds 0 to 5,999 pass without it.
