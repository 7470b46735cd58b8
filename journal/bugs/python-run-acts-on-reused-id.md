# After a restoration, a Python `Run` read, forked and deleted the other run with its id

**Found by** the independent test of the clients, by a model.

**Symptom.** `read_table` returned a colleague's rows, and `delete_run` deleted that run.

**Cause.** [The earlier fix](wait-follows-reused-run-id.md) checked only requests for the status.

**Fix.** Each request about a run carries the `request_id` and `submitted_at` that the handle knows, and the coordinator answers
412 if they differ. The handle passes `submitted_at` to the commands that it starts. A status request before each action was
rejected: the action's retries can outlast a restoration, and a repeated deletion would fail.

**Test.** `test_no_method_reads_or_changes_the_run_that_reuses_the_id` and
`HttpApiTest.refusesRequestForAnotherSubmissionOfTheRunId`.

**Cost.** Such a request reads the commit log's state twice.
