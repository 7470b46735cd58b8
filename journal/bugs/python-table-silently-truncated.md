# `read_table` silently omitted committed ticks

**Found by** the independent test of the clients, by a model.

**Symptom**. During a run, `read_table(last_tick=1180)` ended at tick 827. The missing ticks looked like ticks without
infections.

**Cause**. Rows become available when their part is sealed. `results` says where the tables end, but the Python client
dropped that.

**Fix**. With a `last_tick`, the child process waits until the committed ticks of the range are sealed, and fails after a
minute. Without one, the table is what is stored, and a warning gives its last tick, as in `download_results`. Waiting there
too was rejected, since a monitor would always wait for the next seal.

**Test**. `test_range_of_a_run_in_progress_has_all_committed_ticks`, `test_tables_that_end_early_give_a_warning`.

**Cost**. A range that includes recent ticks waits for one seal.
