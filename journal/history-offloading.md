# A commit log whose size does not depend on history

## Problem

A run of 2,000 counters paused for good after about 8,000 ticks, at the limit of 128 MiB per run. A sweep of 32 such runs of 1,000 ticks
filled the 256 MiB of all runs, because a history above 12 MiB could never leave: a recomputation needed it back, in one command. Each
finished run of 256 shards also kept 52 KB in the log.

## Tick summaries

| Option | Verdict |
|---|---|
| Restore a history in several commands | Not built. The log would again be as large as the history during every export |
| A hash per stored segment, compared by the state machine | Not built. It cannot name the first differing tick, nor check a recomputation that ends inside a segment |
| **The leader compares with the blob and proposes the outcome** | Chosen. Both histories are immutable, so a stale leader's comparison is as good as a current one's |

The earlier entry rejected this as "a second protocol". It is one command, because a recomputation's verified ticks are simply replaced by
its target's segments: what is still resident is what is still unverified.

## Finished runs

A stub per run would cost about 250 bytes, or 5 MB per 20,000 runs in every snapshot (calculated). Pages with a bit per run id were built
instead. What the state machine can no longer see needed a rule each:

| It cannot see | Rule |
|---|---|
| Request ids | The API looks them up in the pages, and storing a run fences its id |
| Whether a record changed while its page was written | `changeSequence` |
| Relatives of a run that becomes suspect | The catalog lists suspect ticks, and readers apply them |
| Referenced blobs | Each coordinator indexes the pages; the leader collects nothing until it has all |

## Raft's own log

Ratis takes a snapshot every 2,048 entries, and 1,024 more were kept. With commits of up to 4 MB that allows 12 GB (calculated). Snapshots now
also follow every 32 MiB, and 16 entries are kept. The figures in docs/commit-log.md are for all three changes together; they were not measured
one by one.

## What went wrong

- The first blobs put all ticks into a history's tail, which reads only 256. Three of 400 simulation seeds had a longer segment.
- A stored run with a lost output part was moved back for repair, and out again before the repair's timer. Runs that need a repair now stay.
- Equal runs wrote equal blobs, so deleting one could have collected the blob that another was about to reference. Found by reasoning; the run id
  is now part of the content.
- One of 3,000 seeds lost a segment for good. It emptied three coordinators' disks while there was no leader, which Raft's own log would not
  survive either, but the simulated log always does. The model was changed to keep the segments in that case too, which weakened the test and
  was [reverted](lost-blobs.md#the-simulated-disk-loss). The trace also showed a real gap: a
  coordinator with an empty disk voted before it had the blobs. It now fetches them first, and gives up after 30 s without progress.
- With the log fixed, the sweep failed in the client, which asked for 4,096 ticks of 2,000 counters in each of 32 threads.

## Left as it is

The heap grows by 1.4 KB per finished run of one shard, and by more with more shards, since the blob index has every snapshot file. `GET /runs`
returns all runs in one response. Scenarios and snapshot manifests [left the log later](commit-log-references.md).
