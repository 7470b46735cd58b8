# Two bootstraps replace each other's members (open)

**Found by** the independent test of the fixes, by a model.

**Symptom.** Two simultaneous `cluster bootstrap` commands create the commit log about 50 times, and both fail at their timeout.
The cluster works afterwards, and had no data yet.

**Cause.** A regression of [the fix that made a bootstrap repeatable](bug-bootstrap-never-elects-after-pause.md): a call replaces
any members but its own, before they can elect a leader.

**Fix.** One attempt failed and was dropped: a random, doubling backoff before replacing running members. It passed the test
below, but the real commands still created 50 logs in 60 s. The likely second cause, which is not confirmed, is that
`callAllVoters` repeats a failed `Bootstrap` request on every voter without a backoff.

**Test.** `CommitLogBootstrapTest.awaitsTheElectionOfAnotherCallsMembers`, expected to fail. It shows only the first cause.

**Cost.** None.
