# A sweep's charts invented and omitted ticks

**Found by** the independent test of the clients, by a model.

**Symptom**. With `ticks` as a date and several start dates, a short run's curve fell to 0, and a long one was cut.

**Cause**. The plotted ticks were those of the first grid point.

**Fix**. Each grid point has its own plotted ticks, which include the final tick of every scenario. A curve ends with its
runs, and a paired difference with the shorter run.

**Test**. `SweepCommandTest.convertsDatesWithTheCalendarOfEachGridPoint`.

**Cost**. None.
