# The logarithmic scale discarded the zoom

**Found by** the independent test of release 0.3.0, by a model.

**Symptom.** Switching the scale showed all ticks again. So did the first tick of a fork with a new counter.

**Cause.** Both replace the chart, which held the zoom.

**Fix.** The new chart gets the range of the old one. Its element keeps its height meanwhile, so that the page's scrollbar stays.

**Test.** `test_logarithmic_scale_keeps_the_zoom` in `test_dashboard_display.py`.

**Cost.** None.
