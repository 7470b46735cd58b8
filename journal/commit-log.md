# The commit log on Ratis

## Problem

Commits may pause for at most 2 s when the leader is paused or killed, and no coordinator may report a stale committed
tick. Elections, the log, snapshots and joint consensus come from Ratis 3.2.2.

## Transport

Ratis ships gRPC and Netty transports. Neither was built here, because the coordinators need four things that these
lack: a port that answers while no Raft server runs (to decide how to rejoin), two members behind one port,
authentication on plaintext loopback, and a way to tell a slow disk from a paused process. The transport is therefore
blocking sockets with Ratis's own protobuf messages. A server sends a keepalive every 100 ms until it replies.

A caller does not wait for a timeout on a silent leader. After 50 ms it asks all voters who leads, and repeats its
request as soon as the answer changes. The reply carries the entries that the caller lacks, so it never waits for its
own disk.

## Reads

| Option | Outcome |
|---|---|
| Ratis's linearizable read | Rejected from its source: it confirms each commit index once and then answers without a quorum, so a leader that resumes after a pause can return a stale state |
| An empty log entry per read | Correct, but status polling would cost an fsync on every voter. Not built |
| A heartbeat round per batch of reads (`QuorumTracker`) | Chosen; no disk write |

## Corrections to Ratis

Check each of these when Ratis is upgraded.

| Behaviour of 3.2.2 | How it was found | Correction |
|---|---|---|
| A follower drops the configuration in a request that also truncates its log | 3 of 21 tests hung while creating the cluster, each after contested first elections | Such a request is applied twice |
| A leader that steps down waits 5 s for its appenders while holding a monitor that they need | 9 of 25 leader pauses cost 2.9 to 3.9 s, because the previously paused leader could not vote yet | `FollowerAppender.stopAsync` does not wait |
| The default appender takes a follower's log length in a heartbeat reply as its match index | Source | `FollowerAppender` |
| A delayed append removes later configurations | Source | Requests are ordered by term and call id |
| Index 0 is acknowledged before its flush | Source | The reply waits for the flush |
| No fsync of the directory after a new segment or a vote, and none of a received snapshot | Source | Added before the reply. Not tested with real power loss |
| A truncation at a segment's first entry deletes the file and creates it under the same name. The correction above compared file names, and missed this | Source (`SegmentedRaftLogWorker.TruncateLog`), then a test that records fsyncs with JFR | The directory is synced after every request that overlaps the log |
| Each interrupted snapshot transfer leaves a directory in `tmp`: `deleteOnExit` removes only empty ones | Source (`SnapshotManager`), then a test | They are deleted when the next transfer starts, and at startup |
| A crash between the two renames that install a snapshot leaves no `sm` directory, so the log cannot be opened | Source, then a test | `StorageRepair` renames the previous directory back |
| A failed write leaves `raft-meta` empty | Independent check: an election on a full disk | `VoteFile` keeps a hard link to the last version in use |
| A failed write of `raft-meta.conf` is ignored, and leaves it empty or outdated | Source, then a test | Snapshots hold their configuration, from which `StorageRepair` rewrites the file. A backup of the file could have paired an old configuration with a newer snapshot |
| A snapshot is sent with the leader's current configuration, which the follower adopts even from a rejected chunk | Source | The snapshot's own configuration, on the last chunk only |
| The log is purged before a received snapshot is synced | Independent check, from the source | `SnapshotReceiver` syncs it, then sends Ratis an empty last chunk |
| A segment whose last append is torn is refused. Segments are preallocated, so Ratis's rule for an early end of file never applies | Source, then a test | `SegmentRepair` truncates at an entry with an unwritten sector. Ratis's own lenient policy would also drop everything after a bit flip |
| A crash during a roll, a truncation, a purge or a snapshot's installation can leave segments that it refuses or misreads | Independent test, then the source | `SegmentRepair`; see [the list of operations](bugs/crash-during-snapshot-install.md) |
| A failed write ends a candidate's election thread, and it never stands again | Independent check: full disks | A candidate that sends no request for 3 s beyond its timeout is restarted |
| A server never closes if its state machine updater fails meanwhile, so the process exited after 60 s | Independent check: a leader's full disk | `UpdaterStopper`, through reflection. Interrupting the close would leave that thread spinning |
| Votes depend on the voter's configuration | Independent check | See [coordinator-membership.md](coordinator-membership.md) |
| A busy leader never abandons a new member that died | Source | The appender triggers the check |
| A server closes after a pause of 60 s; a former leader abstains for 10 s | Source | Settings |

## Timeouts

Heartbeats every 75 ms, election timeouts of 200 to 400 ms, with pre-vote. No other values were measured. The figures
are from four coordinator processes on loopback, on a shared 32-core machine at load average 70.

| Case | Trials | From the signal to the next linearizable HTTP answer |
|---|---|---|
| Leader gets SIGSTOP | 15 | 0.34 to 0.64 s, median 0.49 s |
| Leader gets SIGKILL | 7 | 0.41 to 0.66 s, median 0.51 s |
| The same on cores shared with builds | 15 and 5 | Worst 0.83 s and 1.08 s |

With 16 busy loops for 60 s on the two cores of an otherwise idle cluster, the leader did not change.

A vote needs an fsync, so on a disk slower than the timeout no election can finish. After more than three candidacies
without a leader, a member multiplies its maximum timeout by five, and resets it after a stable minute.
