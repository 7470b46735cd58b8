# One unreadable run hid the settings of later runs from the dashboard's filter

**Found by** a review of the clients, by a model.

**Symptom.** A filter on a setting missed every run below one whose inputs or timings could not be read.

**Cause.** The first failure ended the loop that fetches them, at each refresh.

**Fix.** The loop continues with the next run, unless the token is refused.

**Test.** `test_filter_has_settings_of_runs_after_an_unreadable_one`. Its first version passed without the fix, because the page
fetches the selected run separately.

**Cost.** In an outage, one pass sends a failing request for each run that is not loaded yet.
