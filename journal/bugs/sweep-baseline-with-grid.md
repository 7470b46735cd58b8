# Differences were from the wrong point of the baseline's grid

**Found by** a review of the clients, by a model.

**Symptom.** If the first scenario and a later one varied the same key in their own grids, every difference was from the first
value, not from the equal one.

**Cause.** The baseline is the first point of the first scenario.

**Fix.** Such a sweep is refused, with two remedies. Pairing by value would have given a chart several baselines. A grid that only
the first scenario has still compares its points with the first.

**Test.** `SweepFileTest.refusesGridKeyThatTheBaselineVariesToo`.

**Cost.** Such a file must be changed.
