# The rate and the time left followed a burst of delayed commits

**Found by** the independent test of release 0.3.0, by a model.

**Symptom.** After a loss of quorum, the dashboard showed a multiple of the true rate. So did the command line's progress bar: 130 instead
of 10 ticks/s in its test.

**Cause.** The barrier continues while commits are delayed. The rate was measured from the oldest sample in the window, which could be the
last one before the burst.

**Fix.** Both take the lowest rate from any sample in the older half of the window. The dashboard waits for five samples, unless they
are single ticks. A median of the intervals was rejected: it would omit recurring stalls, and be too high for the whole run.

**Test.** `test_time_left_ignores_the_burst_after_an_outage` in `test_dashboard_display.py`, and
`ProgressBarTest.ignoresTheBurstOfDelayedCommits`.

**Cost.** The dashboard's first estimate appears 3 s later. The Python client still shows tqdm's moving average.
