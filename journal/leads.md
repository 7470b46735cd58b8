# Leads

Suspicions from the independent tests, by models, and from the fixes. None has been reproduced with a script unless it says so.
Remove a lead when it becomes a [bug](bugs.md) or is ruled out.

## Storage and coordinators

- `status` and sweeps fail until the runs of a lost catalog page are deleted. Leaders that each last under 15 s start no repair.
- A replaced coordinator's machine may act as the leader for its first 3 s if its replacement leads.
- A voter rewrites its open segment at every start, so several on one nearly full disk may exceed the workers' reserve.
- The files of deleted runs count toward a coordinator's heap limit until they are collected. A malformed chunked body gets 503 instead of 400.
- The upgrade's check passes a snapshot whose copies are all lost, and a queued fork that awaits its first snapshot.
- An EIO on a checkpoint is a `corruption` event.
- A hung page fault in a mapped blob is not timed. Coordinators' disks are not monitored.

## Runs

- Pausing the primary of a dense heavy shard stopped commits for 8 to 29 s despite a standby. Seen on shared cores.
- New capacity stops the commits of a run without standbys for up to 10 s while they replay. Seen.
- A slow worker or link with only standbys sets the rate of commits, since only primaries are measured. Seen once, but not in the simulation.
- A faulty machine that causes only model exceptions or wrong signal totals is not identified, and other runs do not inherit its exclusion.
  It gets no new replicas either, so a run on three machines may keep two copies.
- Under CPU overload, the fixed timeout between peers isolates healthy workers. Seen.
- On one machine with two workers, stopping the one that has all replicas costs a recomputation. Seen.
- With a heap of 160 MiB, far below the default, a dense run ended a worker. Seen once; the cause is unknown.
- Outside any heap budget are a checkpoint's header, the setup terms of several runs on a coordinator, and a jar's arrays per shard.
  One dense run of 4,096 shards may fill a heap below 1.5 GiB.
- Runs that lack heap alternate between `PAUSED` and `QUEUED` while another executes. Seen.
- A refused inbox demands 12 times its size in the planner and 8 times on the worker, so a tick between those limits may pause in vain.
- After a worker is lost and its shards do not all fit into the other heaps, none is rebuilt until all fit.
- Standbys yield in vain if fragmentation, or other runs' primaries on the heap, keep a run paused. They also gather on some workers.
- After a failover, one further tick is released beside the committed, unsealed rows.
- No command cancels a recomputation. A stall that a faulty disk causes can pre-empt a run that exceeds its reservation.
- Under `verify = "replay"`, one miscalculation in a recomputation marks a right tick suspect, since a rarely irreproducible jar looks the same.
- Once, at a load average of 140, `demo` reported no takeover. It now kills another worker, but the cause was not reproduced.

## Forks and sweeps

- A fork at a threshold that is valid neither at tick 0 nor just before the final tick is refused.
- A clone of a sweep's directory that cannot see the original, as on another machine, keeps the sweep id.

## Clients and the importer

- A valid multi-line CSV field whose lines have as many commas as a row is refused, and no option accepts it. Seen.
- The error for an unquoted `#tag` recommends `--ids text`, which refuses that row too. With text ids, a part whose rows are all commented out is read as edges.
- In the dashboard, one run whose inputs cannot be read hides the settings of later runs from the filter.
- `manifest.json` does not record that an earlier release may have lost a table's last rows. `--set model.name` is ignored for a jar with `class`.
- `probability = 1` is still uncertain if the recipient's multipliers are below 1e-53.
- `results` needs heap for one shard's output of one tick, and its disk estimate omits the file in which it sorts.
- `check` compares the names of counters only in the final tick.
- `run` without `--detach` waits without limit, with a message, while its submission gets 503.

## Not tested independently

Torn sectors, jumps of the monotonic clock, confined replay, shards of gigabytes, TLS, non-voters, and the systemd units.
