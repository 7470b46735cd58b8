# An open dashboard showed an undone run under its reused id

**Found by** the independent test of the fixes, by a model.

**Symptom.** After a restoration, the page had the undone run's curves and seed under the new run's name.

**Cause.** The caches are keyed by run id. The token stays valid, so [no sign-in](dashboard-shows-earlier-clusters-run.md)
cleared them.

**Fix.** The page reloads when a listed id has another `submitted_at` than before.

**Test.** `test_page_keeps_no_data_of_a_run_whose_id_is_reused`.

**Cost.** None.
