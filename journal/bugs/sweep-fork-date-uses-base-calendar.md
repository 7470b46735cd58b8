# A sweep forked on the wrong date

**Found by** the independent test of the clients, by a model.

**Symptom**. With a grid over `start_date`, all points forked at tick 29 instead of 46, 29 and 10.

**Cause**. The date was converted once, before the grid was applied.

**Fix**. Each grid point converts it with its own calendar, and checks it against its own final tick.

**Test**. `SweepCommandTest.convertsDatesWithTheCalendarOfEachGridPoint`.

**Cost**. None.
