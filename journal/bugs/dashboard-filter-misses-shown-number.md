# The dashboard's filter missed a number as its card showed it

**Found by** the independent test of the fixes of the clients, by a model.

**Symptom.** `0.050` did not find a run with that override.

**Cause.** [The fix for small values](dashboard-filter-misses-small-values.md) also rewrote the shown text.

**Fix.** Numbers are rewritten only for the comparison of a KEY=VALUE term.

**Test.** The filters in `test_dashboard.py`.

**Cost.** None.
