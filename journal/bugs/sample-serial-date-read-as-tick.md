# A spreadsheet's serial date was read as a tick

**Found by** an independent test, by a model (`sample-serial-date-read-as-tick`).

**Symptom** A closure with `start` = 44202 from a sweep's samples, or with `start = 20200304`, never started.

**Cause** Any integer is a tick, and a tick after the run has no effect.

**Fix** `Parameter.checkTickNumber` refuses a tick after the run that, as a serial number or as YYYYMMDD, is a date within a year of the
run. It covers every key that `TickCalendar.parseTickIn` reads, a season's peak and the column `tick` of a series. Refusing every
tick after the run would break `--set ticks=10` and `end = 99999`. A rule without `ticks` cannot tell a serial number from the sixth
year of an hourly run. `ticks` itself is not checked: 43,830 is both 120 years and a day of 2019.

**Test** `InputTableTest.refusesDateNumberAsTickUnlessStored` and `acceptsTickThatIsInTheRunOrNoNearbyDate`.
