# Leads

Suspicions from the independent tests, by models, and from the fixes. None has been reproduced with a script unless it says so.
Remove a lead when it becomes a [bug](bugs.md) or is ruled out.

## Storage and coordinators

- A repair of lost output parts compares no rows and executes once, so an old or sampled jar could get other rows.
- The first `results` of an earlier release's cancelled run may wait for a recomputation from tick 0.
- If `store/runs` is forgotten in the recovery from outdated coordinators, an unfinished run stalls without a reason. Seen.
- A replaced coordinator's machine that returns sends heartbeats under its replacement's name. One failover was seen.
- `pause` seals no rows of a pre-empted jar's run or a queued fork, so the upgrade's advice would be refused again.
- One unavailable catalog page may delay the requests for all pages. Near 384 MiB of state, deleting a large run gets 503.
- An upgrade registers the last run's workers even if they were removed, so new runs pause until those are drained.
- "Replacing a coordinator" leaves no quorum with one or two voters.
- A voter rewrites its open segment at every start, so several on one nearly full disk may exceed the workers' reserve.
- A drain waits without limit for a last copy that never becomes readable, and only the worker's log names the file.
- A faulty disk is recognized by the English messages of EIO and EROFS. An EIO on a checkpoint is a `corruption` event.

## Runs

- Pausing the primary of a dense heavy shard stopped commits for up to 8 s despite a standby. Seen on shared cores.
- A run with few large shards was admitted, and then paused for disk for 53 s. Seen once.
- A demoted run whose stall ended without a sign waits 5 minutes or more for its retry.
- After an outage of all workers, repeated pauses of those that return postpone the takeover from one that stays away. Seen twice.
- On one machine with two workers, stopping the one that has all replicas costs a recomputation. Seen.
- The limit on one shard's signals may make a run pause and resume repeatedly. Bodies of 64 MiB other than manifests have no budget.
- A run that its own export pre-empts has the event "Pre-empted for run N" with its own id.
- Once, at a load average of 140, `demo` killed a worker and reported no takeover. The worker had probably just lost its primaries.
- Jobs have no general timeout, and no command cancels a recomputation.
- Evacuation from a failed disk displaces no standby. A stall that a faulty disk causes can pre-empt a run that exceeds its reservation.
- A hung page fault in a mapped blob is not timed. Coordinators' disks are not monitored.
- The scheduler cannot see that one shard's signals exceed the heap, so each lower run may be suspended once in vain.
- `shouldImportElsewhere` discards an import whenever its worker is avoided, so a heavy import could alternate between workers.
- Outside any heap budget are the engine's rows of one tick, a checkpoint's header, and the setup terms of several runs on a coordinator.
- The disk reserve for spilled bytes follows their peak, and never falls. An unreadable spill file counts as a write error.
- With unequal heaps, a run that would fit when split may not start.
- Under `verify = "replay"`, one miscalculation in a recomputation marks a right tick suspect.

## Forks and sweeps

- A fork of a stored jar gets the checks of new runs, so it may fail at a call that its parent executes.
- A susceptibility attribute with `max` above about 4e6 makes the lower tail of an infectivity attribute fail the run.
- A threshold sweep validates its forks at tick 0, so one may be refused in vain, or only after the parents have run.
- A fork that adds `activations` has a stop row without a start row, and one that removes a threshold gets a stop row.
- `.sweep-id` is bound to an inode number, which a snapshot clone shares.
- `--delete-runs` may delete a merged graph between a concurrent sweep's check for it and its first submission.

## Clients and the importer

- A live coordinator that never answers one request is waited for without limit. An outage during `run`'s upload ends it after
  `--retry-timeout`.
- `check` ignores counters that the reference lacks, and reports unreadable ticks only for an ended run.
- `rt` of an unfinished run lacks the later secondary cases of its last rows, without a warning.
- Python's `wait_for_completion` can exceed its timeout by the retry timeout, and a response that takes over 16 s never arrives.
- With `--ids text`, a commented-out row `#P2,P3` is an edge of the person `#P2`. Seen once.
- `--people parts/*.csv` without quotes makes all parts but the first edge files.
- SNAP parts that each repeat the whole graph's `Edges:` comment are refused as truncated.
- EpiHiper input ignores `--skip-lines`, and an activity that omits a feature gets another layer than one that states its default.
- Two stray quotes in a text column join the rows between them, which is valid RFC 4180. Seen once.

## Not tested independently

Clock jumps, torn sectors, racks, hubs of 5 million signals, confined replay, shards of gigabytes, the systemd units, and the
restoration of a whole cluster's copy.
