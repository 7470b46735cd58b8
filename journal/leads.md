# Leads

Suspicions from the independent tests, by models, and from the fixes. None has been reproduced with a script unless it says so.
Remove a lead when it becomes a [bug](bugs.md) or is ruled out.

## Storage and coordinators

- A failed run's output parts are not recomputed, so their placement across racks matters more than for other runs.
  `BlobCollector.trimSurplus` could reduce copies in several racks to one rack.
- `ShardFaults` drops a replica's checkpoint after three failed reads in a row, which is a loss for a run that cannot be recomputed.
- `ArchiveMaintainer.findOutputRepair` starts nothing while the run has another recomputation, so continuous exports postpone a repair.
- A restarted coordinator fetches the state again and again if over 4,096 batches or 16 MiB are committed during each transfer.
- Ratis computes a received snapshot's MD5 from memory, so silent corruption on disk is noticed only after the log was purged.
- A replaced coordinator whose old machine boots again takes the vote at its replacement's next restart. Seen once.
- `cluster init` names non-voters by position, so removing the first renames the others while they run.
- A first `cluster start` that is killed before it stores `bootstrapped` leaves a cluster for which a later start may create a new log.
- `drain --undo` while the workers are down leaves a run with one replica until two machines are live. Seen once.
- A drain to one machine exits with 0 and leaves runs with `verify = "all"` paused. Seen once.
- `cluster start` exits with 0 when every coordinator refuses an upgrade; the cause is only in their logs. Seen once.
- An upgrade registers the last run's workers even if they were removed, so new runs pause until those are drained.
- `UpgradeCheck` may refuse for good a cancelled run of 0.2.0 that already lacked outputs, or a voter with an old disk.
- If 0.1.0 sealed an output part across a fork tick, `conflictsWithOutputs` would refuse its repair.
- A gap that format version 3 left after a run's last output part is undetected unless a later snapshot exists.
- While a catalog page is missing everywhere, submissions get 503. Leaders that restart every 45 s postpone repairs.
- A copy of a running single coordinator can have a witness that is newer than its log, and then halts.
- With `--bind` and a real address, other processes of a Debian host still connect to 127.0.1.1.
- `drain` ignores the lost snapshots of a jar with `verify = "sampled"`, and any whose files equal a reproducible run's.
- Slurm: the loss of one of the first four nodes before `bootstrap`, or one failed `status`, ends the job.

## Runs

- With 4,096 densely connected shards a frontier has about 2 MB, so a commit with several snapshots could exceed `MAX_COMMAND_BYTES`.
- `RunUpdates.applyDiscard` counts pre-emptions at one tick toward the 21 corrupt attempts, and `applyFault` takes a second fault
  on another shard for a recurrence.
- An export or repair of a live run that holds over half of the memory seems to wait until the run ends.
- After a restart of its coordinator without workers, a run stays `RUNNING` for longer than one second. A `COMPLETED` run shows a
  pause reason while it stores its final snapshot.
- SIGTERM could count as a jar's second crash, because `JarSupervisor.close` kills children just before the event loop stops.
- `replaceAll`, `removeIf`, `toString` and calls such as `super.values()` iterate over a table with identity keys without a check, so only the second execution can notice.
- If the first overtaken run stays queued but cannot start, older runs cannot pre-empt the backfilled run.
- A jar's process takes its graph checksum from the bytes that it receives, so a flip during that transfer is missed.
- `GroupColumn` with a category attribute and its own function does not check the label index.
- The scheduler cannot see that a memory stall is due to the heap, so each lower run may be suspended once in vain.
- A run whose estimate exceeds the disks can pause although two copies would fit.
- A large run stayed first in the queue after the earlier runs were cancelled, beside one run of 4% of the memory. Seen once per build.
- A stored jar run that reads the common pool's parallelism now gets 1, so its replay may differ.
- If no healthy worker has spare memory, a hung disk's primaries stay, and an export waits without a reason.
- A hung page fault in a mapped blob and a hung deletion are not timed. Coordinators' disks are not monitored.
- After its backoff, an unreadable worker may get replicas again, and count as a durable copy until its next read.
- No test asserts that `first_suspect_tick` is exactly the first wrong tick, other than tick 0.
- The backpressure on unsealed rows grows with the worker count, but their heap limit is per worker.
- `shouldImportElsewhere` discards an import whenever its worker is avoided, so a heavy import could alternate between workers.
- A run is still reassigned needlessly after a worker's loss. `ValidatorProcess` blames the model if its JVM fails to start.

## Forks and sweeps

- A stored run with `repeat = true` and `vaccine`, or with an unknown key in a range, probably cannot be forked or extended.
- A fork that replaces a started campaign by one of higher `efficacy` may give its recipients no dose.
- A table that one fork removes and the next adds again has rows of 0 for the ticks between. Seen once.
- A susceptibility attribute with `max` above about 4e6 makes the lower tail of an infectivity attribute fail the run.
- A threshold sweep validates its forks at tick 0, so one may be refused only after the parents have run.
- `.sweep-id` is bound to an inode number, which a snapshot clone shares.
- `--delete-runs` may delete a merged graph that a concurrent sweep, or a later upload by the user, needs.

## Clients and the importer

- A live coordinator that never answers one request is waited for without limit. An outage during `run`'s upload ends it after
  `--retry-timeout`.
- `check` counts status 500 and 424 of `/ticks` as unanswered, ignores counters that the reference lacks, and reads a missing one as 0.
- `read_table` checks for suspect ticks before its wait for a seal, not after it.
- `SealWait` has no timeout while a run commits and its seals keep failing.
- A repeated JSON key and an unknown query parameter are accepted. Seen once.
- `export` into another run's results directory is not refused.
- Python's `fork_at_tick(date)` needs the parent's calendar, so its retry after the parent's deletion gets 404.
- Two stray quotes in a text column join the rows between them, which is valid RFC 4180. Seen once.
- Among people attributes, `3.60610E+14` is accepted as an integer, and the codes `1E2` and `100` merge. Seen once.

## Not tested independently

Network delay, clock jumps, torn writes, six voters, a hot standby's takeover time, shards of gigabytes, TLS host names, the files
in `deploy/`, and the EpiHiper, METIS and Matrix Market readers.
