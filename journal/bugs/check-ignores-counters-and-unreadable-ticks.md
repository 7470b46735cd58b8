# `check` passed a run with unchecked counters or unreadable ticks

**Found by** a review of the clients, by a model.

**Symptom.** The exit status was 0 for a reference without some of the run's counters, and for a paused run whose ticks got status
424. A transient 500 was blamed for later ticks that were unread for another cause.

**Cause.** Counters that the reference lacks were ignored, since a fork may drop its parent's. Unread ticks were counted only in
an ended run, and up to its last tick.

**Fix.** The final tick must have no counter that the reference lacks; a history does not record the fork tick, so earlier ticks
are not judged. Unread ticks count in every state, but only those committed before the failure. In a running run, whose newest
ticks are always unread, the failures must last 2 s.

**Test.** `HistoryCheckerTest.rejectsCounterThatTheReferenceLacksUnlessAForkCanHaveDroppedIt`,
`rejectsUnreadableTicksOfAnUnfinishedRun` and `attributesNoUnreadTickToAFailureBeforeItsCommit`.

**Cost.** A fork that drops a counter and has no tick of its own gets a violation.
