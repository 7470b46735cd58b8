# `check` passed a run whose ticks could not be read

**Found by** a review of the clients, by a model.

**Symptom.** With status 424 or 500 for committed ticks until the end, `check` exited with 0 and counted the requests as
unanswered.

**Cause.** Only 404 counted as a disappearance.

**Fix.** If ticks of an ended run remain unread after such a status, P3 is violated. A status that a repair ends is no violation.

**Test.** `HistoryCheckerTest.rejectsTicksThatAreRefusedUntilTheEnd`.

**Cost.** None.
