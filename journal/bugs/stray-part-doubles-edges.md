# A copy of a part doubled its edges

**Found by** the independent test of the clients, by a model.

**Symptom.** `edges.0~` or `edges.0.gz` beside `edges.0` was imported too. A missing `edges.1` went unnoticed.

**Cause.** Every matching file was a part.

**Fix.** A match that is another one plus `~`, `.gz`, `.bak`, `.orig` or `.old` is refused, and so is a gap in part numbers that
start at 0 or 1.

**Test.** `PartsImportTest.rejectsCopyOfAPart`, `rejectsGapInPartNumbers`.

**Cost.** None.
