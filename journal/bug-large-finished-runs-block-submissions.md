# Large ended runs block their owner's submissions (open)

**Found by** the independent test of the commit log, by a model.

**Symptom.** After 11 to 13 ended runs with records of about 12 MiB, every submission of their owner is refused with 409.

**Cause.** `CatalogMaintainer` never moves a record above 8 MiB out of the commit log, because one command of under 16 MiB must
restore it for a fork or an export. `SubmissionRoutes.checkQueueSize` counts these records.

**Fix.** None yet. The refusal now says that such runs stay until they are deleted. A fix needs a command that restores a record
in parts. Counting only unfinished runs was rejected, because one owner could then fill the log for all others. A limit of 14 MiB
was rejected too: the restoration and the fork's submission would no longer fit into one command.

**Test.** `LargeRecordTest.endedRunOfTwelveMebibytesLeavesTheCommitLog`, expected to fail.

**Cost.** None.
