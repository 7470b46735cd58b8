# The dashboard listed other runs, and showed the values of other ticks

**Found by** the independent test of the dashboard, by a model.

**Symptom.** The filter `name="week 12"` also listed "week 13", and `owner=zoe` a run named "for owner=zoe". While a long curve
loaded, "Signals in the last tick" was that of an earlier tick. In a zoomed chart, the legend drifted from the cursor.

**Cause.** The filter split both its text and the runs' values at every space. The summary used the curve's last loaded tick. The
legend used the cursor's index, which refers to another tick once old ticks expire.

**Fix.** Values stay whole, and the filter splits only outside quotes and brackets. The last tick is fetched separately while the
curve is behind. The legend derives its tick from the cursor's position.

**Test.** `test_dashboard_values.py`.

**Cost.** A value with spaces must be quoted in the filter.
