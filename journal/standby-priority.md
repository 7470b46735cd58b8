# Standbys take idle time until they lag

## Problem

A standby's replay was a task of the compute lane. `FairTaskQueue` ordered it behind the current tick, and so before the next one, and a started replay kept its thread for 4 ms
or two records. Records arrive ten times a second for all standbys at once, so the release that followed waited for a replay of every standby.

## Options

| Option | Verdict |
|---|---|
| A lower rank in the compute queue | A started replay still holds its thread for longer than a short tick takes. Slices of one record would multiply the event loop's work. Not built |
| Always on the background threads | On a saturated worker, standbys fall behind until the window is full. Commits come in bursts, and a takeover has more to replay. Not built |
| Background threads, with the priority chosen when a task is submitted | Built first. In one run, ticks took 18.5 ms instead of 21.6, but commits trailed by 731 ms instead of 190: a queued task waited behind starved ones long after it was overdue |
| **The same, and an overdue task that has not started is also queued on the compute lane** | Chosen |

## Decision

`ReplayPriority` gives the executor 200 ms to reach what was then the end of its log. After that it precedes the primaries' ticks, as before, until it has
reached that record. It does so at once if the barrier waits for a commit, if ticks are deferred, if it catches up with committed ticks, and if it becomes a successor or a primary.
A started task cannot be promoted, so a shard whose last tick took more than 20 ms stays on the compute lane.

Loading a standby keeps its priority, because commits wait for it. So do the replays of a jar: they run in another process, and were not measured.
`StandbyWait` bounds the time for which a standby that still lags holds up commits.

## Measurements

The method is that of [graph-copy-check.md](graph-copy-check.md#measurements). Only the third option above has been timed.
