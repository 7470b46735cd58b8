# Leads

Suspicions from the independent tests, by models, and from the fixes. None has been reproduced with a script unless it says so.
Remove a lead when it becomes a [bug](bugs/README.md) or is ruled out.

## Storage and coordinators

- A coordinator that is stopping after SIGTERM can answer with status 500 and no JSON body, which ends a client's command. [Seen once](independent-check.md#with-tasks-tokens-and-the-event-method-as-the-default).
  `Endpoint.checkStatus` and the Python session could retry a 500 that lacks an error message.
- `UpgradeCheck` reads only resident scenarios and snapshots, which is all that format versions up to 4 have. The next format version must make it read their blobs.
- While the other coordinators' disks are full, the leader writes a run's manifests again every 30 s, and each copy stays for an hour.
- The size estimates count one byte per character, so other scripts than Latin can exceed them threefold.
- `status` and sweeps fail until the runs of a lost catalog page are deleted. Leaders that each last under 15 s start no repair.
- A replaced coordinator's machine may act as the leader for its first 3 s if its replacement leads.
- A voter rewrites its open segment at every start, so several on one nearly full disk may exceed the workers' reserve.
- The files of deleted runs count toward a coordinator's heap limit until they are collected.
- On its own machine, a coordinator's upgrade check cannot see that a snapshot has no copy on any worker.
- A coordinator that was down during an upgrade is checked against its own outdated log. The refusal names the remedy.
- A worker renames its witness files although the upgrade is refused, so the earlier release starts without them. Seen.
- While a page of finished runs has no holder, `drain` does not end, and does not name the page. Seen.
- An EIO on a checkpoint is a `corruption` event.
- A hung page fault in a mapped blob is not timed. Coordinators' disks are not monitored.

## Runs

- Pausing the primary of a dense heavy shard with a hub stopped commits for 29 s, presumably in the wait for the next standby. Seen on shared cores.
- On a worker without primaries, `BlockedTaskMonitor` always counts as blocked, and offers queued replays to the disk threads.
- A machine whose memory checks keep failing is not identified, and one that throws fails a run on two machines. Forks do not inherit an exclusion.
  An excluded machine gets no new replicas, so a run on three machines may keep two copies.
- On two machines, a faulty one can make a tick that was executed once suspect, through two recomputations. A new `"sampled"` fork of an earlier release's jar is repaired by one execution.
- A miscalculation inside the encoder of a checkpoint is found only by a replay of later records. Runs of earlier releases do not compare state outside the digest.
- A fork that replaces the jar of an earlier release's run can still [fail its recovery from tick 0](bugs/old-payloads-fail-fork-recovery.md).
- After a relative had lowered a run's suspect tick, an obsolete failed repair made `results` fail for about a minute. Seen once.
- The recomputation for an export or fork of an earlier release's run, or of its fork, compares only digests and counters with the history.
- A recovery of an earlier release's run that miscalculates only rows or signals is reported as a difference of that run.
- A fork of an earlier release's jar keeps its parallel calls, so `verify` or a repair with another thread count may differ from it. Seen for `verify`.
- Under CPU overload, the fixed timeout between peers isolates healthy workers. Seen.
- On one machine with two workers, stopping the one that has all replicas costs a recomputation. Seen.
- With a heap of 160 MiB, far below the default, a dense run ended a worker. Seen once; the cause is unknown.
- Outside any heap budget are a checkpoint's header, the setup terms of several runs on a coordinator, and a jar's arrays per shard.
  One dense run of 4,096 shards may fill a heap below 1.5 GiB.
- Runs that lack heap alternate between `PAUSED` and `QUEUED` while another executes, and may pre-empt small runs for their CPU slots. Seen.
- After a worker's loss, the earliest run stayed `PAUSED` for heap while a later one executed. Seen.
- An evicted snapshot's blobs stay until 45 s after their creation, so a run can wait that long for disk. Seen.
- Standbys yield in vain if fragmentation, or other runs' primaries on the heap, keep a run paused. They also gather on some workers.
- After a failover, one further tick is released beside the committed, unsealed rows.
- The second executors of a recomputation do not yield their heap to a later run.
- No command cancels a recomputation. A stall that a faulty disk causes can pre-empt a run that exceeds its reservation.
- One miscalculated replay of a committed tick fails a jar's run and marks the tick, since a rarely irreproducible jar looks the same.
- Once, at a load average of 140, `demo` reported no takeover. It now kills another worker, but the cause was not reproduced.

## Forks and sweeps

- In a run above 1,024 ticks, a fork at a threshold is refused if it is valid only between two of 1,024 evenly spaced ticks.
- A sweep does not compare a downloaded manifest with its task.
- A fork of a stored run with `infectivity` 1e-12 that appends a variant is accepted, and fails in its first tick. Seen without a cluster.
- A clone of a sweep's directory that cannot see the original, as on another machine, keeps the sweep id.

## Clients and the importer

- A restoration between a sweep's upload and its first submission is not detected. `check` does not detect one either.
- An exported row that equals its whole header is refused by the printed import command, with a remedy.
- After a restoration, a run id that a user has stored may name another run, and `run --output` may have written ticks that the run no longer has.
- Python's `read_table(last_tick=...)` of a failed run stops waiting after 60 s of a recomputation.
- `results` needs heap for one shard's output of one tick, and its disk estimate omits the downloaded parts.
- `run` without `--detach` waits without limit, with a message, while its submission gets 503.

## Accepted input that is left so

- Under another extension than `.tgf`, a TGF file with a one-word label on every vertex and none on an edge is imported as an edge list. Seen.
  It is a valid edge list with a comment, so any rule about its content would refuse valid files. A user would have to rename a file whose format
  is documented as unsupported, and whose own extension is refused. With no vertex labels, or with edge labels, the field counts refuse it.
- `ticks = 44202` runs that many ticks, although it could be a spreadsheet's date. No spreadsheet supplies it, since samples and grids may not
  set `ticks`. The run then has every intended tick with its right values, and shows its length. 43,830 is also a valid run of 120 years.

## Not tested independently

Torn sectors on coordinators, shards of gigabytes, drains under faults, and the systemd units.
