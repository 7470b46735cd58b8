# A table that one fork removed and the next added again had a gap

**Found by** the independent test of the clients, by a model.

**Symptom.** A count table had rows of 0 between the two forks, although `ticks.csv` had events there. The transition list lacked
those ticks.

**Cause.** Tables are matched by name across all ancestors, and a tick without rows is a tick without events.

**Fix.** Such a fork is refused. Stored forks keep their files, and can be forked.

**Test.** `ClusterCommandsTest.refusesForkWhoseTableWouldHaveAGap`.

**Cost.** None.
