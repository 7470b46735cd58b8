# Samples refused two documented date forms

**Found by** the independent test of the clients, by a model.

**Symptom**. `2020-03-16 00:00:00` and `2020/3/16` gave exit status 2.

**Cause**. A cell was parsed as a TOML value.

**Fix**. Samples and series share `TickCalendar.normalizeDate`.

**Test**. `SweepFileTest.readsSampledDatesInTheFormsOfOtherTables`.

**Cost**. None.
