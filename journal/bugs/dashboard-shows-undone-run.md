# A dashboard in a background tab showed the curves of an undone run

**Found by** the independent test of the clients, by a model.

**Symptom.** After a restoration, the run that reused the id had the curves and seed of the undone one.

**Cause.** That of [the other find](dashboard-shows-undone-run-after-restore.md).

**Fix.** The same.

**Test.** `test_page_keeps_no_data_of_a_run_whose_id_is_reused`.

**Cost.** None.
