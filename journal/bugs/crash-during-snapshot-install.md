# A crash during a snapshot's installation left a log that could not be opened

**Found by** the independent test of the commit log, by a model.

**Symptom.** A voter that was needed for the quorum got SIGKILL just after it had renamed a received snapshot. After its restart it appended
entry 258 to a segment that ended at 9, and every later start failed on that gap. The cluster answered 503 for good.

**Cause.** Ratis 3.2.2 renames the snapshot, then closes the open segment, then purges. At its start it purges only closed segments.

**Fix.** `SegmentRepair` runs before Ratis opens a directory. It verifies and syncs the snapshot, deletes the segments that the snapshot replaces,
and accepts the others only if they continue it. These are all the file operations on a member's directory, from the source of Ratis and ours:

| Operation | What a crash or a power loss can leave | At the next start |
|---|---|---|
| Append | A torn last write; pages that are only in the cache | Truncated; copied to a new file |
| Roll: shorten, rename, create, write the header | No open segment, an empty one, or two | An empty one is deleted, the older of two is closed |
| Truncate: delete later segments, shorten, rename | A segment shorter or longer than its name; a gap | See [the truncation](crash-during-truncation.md) |
| Purge | Any subset of the replaced segments, since Ratis ignores a failed deletion | Deleted |
| Write a snapshot: temporary file, sync, rename, delete older ones | A temporary file | Deleted, as before |
| Receive a snapshot: chunks, sync, two renames, close, purge | No `sm` directory; an open segment before the snapshot; a log that contradicts it | Renamed back, as before; deleted; deleted |
| Store the term and vote | An empty or zeroed file; one that is only in the cache | Restored from its link; copied to a new file |
| Store the configuration | An empty or outdated file | Rewritten from the snapshot, as before |
| Create a member | A directory without an entry | Deleted, now also if it has an empty segment |
| Delete a member | A part of its log, which could start and vote | The directory is renamed first |

The review found a second bug. Ratis keeps a log that extends beyond a received snapshot even if their terms differ at the snapshot's index.
As a leader, that member would have sent the uncommitted entries to a lagging follower, which would have applied them. `SnapshotReceiver` now stops
the member, and the repair deletes that log.

**Test.** `SegmentRepairTest.memberAppendsAfterACrash` builds 18 such directories, starts Ratis on each and appends. They are built from the
order of operations in the source, not captured from killed processes. Also `MemberTest.discardsALogThatContradictsAReceivedSnapshot` and
`SupervisionTest.interruptedDeletionOfAMemberIsCompleted`.

**Cost.** The log is read twice at a start. A restarted leader lacks the 16 entries before its snapshot, so it may send the snapshot instead.
