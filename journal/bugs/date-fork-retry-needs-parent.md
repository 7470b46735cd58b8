# Python could not repeat a fork at a date after its parent's deletion

**Found by** the fix of [the same bug for ticks](fork-retry-after-parent-deletion.md), by a model.

**Symptom.** `fork_at_tick(date, request_id=...)` reported that the parent does not exist, instead of returning the fork that has
this `request_id`. No second run started.

**Cause.** The client converts the date to a tick with the parent's calendar before it sends the request.

**Fix.** The client then takes the calendar of the run with that `request_id`, since a fork keeps its parent's. The coordinator
still compares the tick and the other inputs. The first guess was that the API had to accept a date.

**Test.** `test_cluster.py::test_fork_at_a_date_is_repeated_without_its_parent`.

**Cost.** One more request, after the error only.
