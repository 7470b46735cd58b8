# Python cannot repeat a fork at a date after its parent's deletion (open)

**Found by** the fix of [the same bug for ticks](bug-fork-retry-after-parent-deletion.md), by a model.

**Symptom.** `fork_at_tick(date, request_id=...)` reports that the parent does not exist, instead of returning the fork that has
this `request_id`. No second run starts.

**Cause.** The client converts the date to a tick with the parent's calendar before it sends the request.

**Fix.** Not attempted. The API would have to accept a date. Passing the tick avoids it.

**Test.** `test_cluster.py::test_fork_at_a_date_is_repeated_without_its_parent`, expected to fail.

**Cost.** None.
