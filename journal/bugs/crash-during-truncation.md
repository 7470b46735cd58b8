# A crash while Ratis truncated a closed segment left a log that could not be opened

**Found by** a review of the source of Ratis, by a model.

**Symptom.** A segment named `log_0-9` has the entries 0 to 4. The review expected that this log cannot be opened, which is half right: Ratis opens it if it is the last segment, even if
corruption has shortened it, and refuses it if a later one remains. Neither was seen in a real crash.

**Cause.** A follower whose entries conflict with the leader's deletes later segments, shortens one and then renames it. Nothing is synced in between,
and Ratis ignores a failure of these steps.

**Fix.** The first idea was to accept every short segment and every gap. But a lost file looks the same, and accepting it turns a corrupt disk into an outdated
one. `TruncationMarker` therefore stores the first conflicting index before Ratis starts, and is deleted afterwards. `SegmentRepair` cuts the log at a
discontinuity only at or after that index. The marker permits a cut and does not order one, because the member may have been elected before it is deleted.

**Test.** The `truncation` cases of `SegmentRepairTest`, and `MemberTest.marksATruncationUntilItIsComplete`.

**Cost.** Three more directory fsyncs when a follower has conflicting entries.
