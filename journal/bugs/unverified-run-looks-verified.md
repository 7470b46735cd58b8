# A run without a verified tick looked like a verified one

**Found by** the independent test of release 0.3.0, by a model.

**Symptom.** The dashboard, the list of `status` and the metrics never showed `verified_tick`, and `status RUN` omitted it at -1.

**Cause.** The value was introduced for jars, where it is either the committed tick or -1 by the user's choice.

**Fix.** Each of them, the last line of `run` and `wait`, and the Python client's progress bar show it, with the number of unverified
ticks. Ended runs have only a count in the metrics, because a sweep would add a series for each of up to 100,000 runs.

**Test.** `test_page_shows_the_verified_tick_and_marks_its_lag`, `test_status_and_client_show_that_no_tick_is_verified` in `test_dashboard_display.py`,
and `HttpApiTest.reportsUnverifiedTicks`.

**Cost.** The list of `status` has another column.
