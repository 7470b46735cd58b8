# The handle of an undone run returned the tables of another run

**Found by** the independent test of the fixes, by a model.

**Symptom.** After a restoration, `read_table` and `delete_run` acted on the run that had reused the id.

**Cause.** That of [the other find](python-run-acts-on-reused-id.md).

**Fix.** The same.

**Test.** `test_no_method_reads_or_changes_the_run_that_reuses_the_id`.

**Cost.** The same.
