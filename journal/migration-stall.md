# The stall at a migration

## Problem

On `heavy` (a), 32 machines of 2 cores, many migrations were followed by one tick of 200 to 400 ms instead of 50.

## Wrong guess

We assumed that the successor lacked the last log records, and sent them before the handover. The stalls remained.

## Cause

A trace of releases, reports and placements showed that the slow tick nearly always took 210 to 230 ms, which suggests a
timer, and that the new primary was idle during it.

1. After a new placement, the coordinator released the open tick only for shards whose report was missing. If the former
   primary had already reported, its successor received the next tick but not that one, and waited for the resend timer
   of 200 ms.
2. A new primary asks all peers for its batches. If the request overtook a peer's copy of the placement, the peer
   answered for the wrong set of shards or sent later batches to the former primary, and the request was repeated after
   100 ms or more. The trace showed this when two shards moved at once.

## Change and result

The coordinator also releases a reported open tick to a primary whose log lacks it. A peer defers a new primary's request
until its own placement confirms the promotion.

| One run each | Rounds of migrations | Followed by a tick of 200 ms or more in which a new primary waited |
|---|--:|--:|
| Before | 113 | 38 |
| After both changes | 150 | 2 |

The second change was not measured alone. Without the first, `HandoverTest` finds a simulated tick of 224 ms.
