# A replaced coordinator's old machine took the vote again

**Found by** a review of the commit log, by a model.

**Symptom.** If the old machine booted, it became the voter at its replacement's next restart.

**Cause.** The leader accepts a voter at another address while the current one is down, which a replacement needs. It could not
tell the new address from the former one.

**Fix.** `cluster init` counts revisions in `process-config.json`. A leader refuses a request with a lower revision and another
address than the configured one.

**Test.** `MembershipTest.replacedMachineDoesNotTakeTheVoteOfItsStoppedReplacement`.

**Cost.** It applies only once the leader has the new file, and not to a replacement that an earlier release configured.
