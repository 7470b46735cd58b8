# Some lost data is never recomputed (open)

**Found by** the earlier work on [lost blobs](lost-blobs.md), which documented it.

**Symptom.** If every copy of a history blob is lost after the run that produced it was deleted, its forks cannot read the shared
ticks, and a fork inside them fails. Also reported, but not reproduced: a history blob of 0.1.0 is not restored; a lost snapshot
cannot be recomputed after a release corrects a model rule; an ended run whose recovery failed twice is never recovered; and the
results of an old jar are unreadable if its `configure` needs a missing file.

**Cause.** A history blob is restored by recomputing the run that produced it.

**Fix.** Not attempted. Every coordinator and three workers hold a history blob.

**Test.** `StoredHistoryTest.restoresHistoryThatAForkSharesWithItsDeletedParent`, expected to fail.

**Cost.** None.
