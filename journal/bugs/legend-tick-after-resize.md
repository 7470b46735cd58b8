# The chart's legend showed another tick after a resize

**Found by** a browser test that failed now and then.

**Symptom.** For one refresh after the chart's width changed, as when a scrollbar appears, the legend showed a tick beside the one
under the cursor.

**Cause.** The legend was computed from the new width, before uPlot had moved its cursor to match.

**Fix.** It is computed in a later microtask.

**Test.** `test_zoomed_chart_keeps_the_tick_under_the_cursor`, which now forces a resize.

**Cost.** None.
