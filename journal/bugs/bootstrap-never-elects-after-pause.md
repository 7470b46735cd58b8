# A pause during the first election left a new cluster without a leader

**Found by** the independent test of client histories, by a model. Others saw "The voters elected no leader" on an overloaded machine (U7), probably for the same reason.

**Symptom.** Two of four coordinators were paused for 4 s as candidates. They deleted their members, and `cluster bootstrap` waited until its timeout.

**Cause.** A candidate that sends nothing for 3.4 s counts as failed, and the pause counted toward that. A stopped member without a log is deleted, and `bootstrap` never repeated its request.

**Fix.** `ObservedTimeout` counts at most 0.5 s between two polls. If members are lost anyway, as by a kill, and no majority of them runs and no voter has a log, `bootstrap` creates all of them
again. They get new ids, because a deleted member has forgotten its vote.

**Test.** `SupervisionTest.pauseOfTheProcessExpiresNoTimeout` and `bootstrapElectsALeaderAfterHalfOfTheMembersWereLost`.

**Cost.** None.
