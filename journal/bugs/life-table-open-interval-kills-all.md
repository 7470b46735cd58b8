# A single-year life table that ended with `85+` killed everyone above 85 at once

**Found by** an independent test, by a model (`life-table-open-interval-kills-all`).

**Symptom** All of 10,000 people aged 85 to 94 died, instead of 1,479 in a year.

**Cause** The open interval has `qx` = 1 by definition. Only an abridged table took its hazard from `mx` or `ex`.

**Fix** A last `qx` of 1 is the open interval in every table if its age ends in `+`, if the table has `mx` or `ex`, or if it follows a
single year below age 110. Without `mx` or `ex` it is refused, and `n` = 1 declares a maximum age. The first attempt also refused
`110,1`, with which actuarial tables and 7 stored test scenarios end. A stored run keeps its rule, so that its evicted snapshots
can still be recomputed; a new fork that inherits the table is refused.

**Test** `InputTableTest.convertsLifeTablesToAnnualProbabilities`, `refusesIncompleteLifeTables` and
`refusesForkThatInheritsMisreadOpenInterval`.

**Cost** Affected scenarios have other digests.
