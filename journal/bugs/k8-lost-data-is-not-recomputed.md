# Some lost data is never recomputed (open)

**Found by** the earlier work on [lost blobs](../lost-blobs.md), which documented it.

**Symptom.** Two cases remain, besides [a snapshot that only a former rule reproduces](k8-snapshot-lost-before-rule-correction.md):

1. The results of a jar's run of 0.1.0 or 0.2.0 are unreadable while its `configure` needs a file that is missing.
2. A history blob is not restored after the loss of all copies, on every coordinator and three workers, if its SHA-256 cannot be reproduced and the run has no
   snapshot at the blob's last tick. The SHA-256 cannot be reproduced if 0.1.0 wrote the blob, or if it has later ticks of a deleted parent.

**Cause.** A recomputation needs the rules that produced the ticks, and a hash that verifies it.

**Fix.** These are now restored: [the history of a deleted parent, or of 0.1.0](k8-deleted-parents-history.md), [requested
snapshots](requested-snapshot-stays-lost.md), [the rows of a run with a failure](k8-cancelled-run-loses-unsealed-rows.md), and a blob that 0.1.0 wrote across a
fork's tick. A recomputation has one scenario, so that blob is replaced in steps: the fork's snapshot verifies the ticks up to it, and the final one the others.

Cases 1 and 2 have no fix. In case 1, the names and types of the columns were never stored, and the earlier release needed the file too; with the file restored, or with
`--execute-jar` on a machine that has it, the results are read. In case 2, the lost blob was the only record of the committed digests. An unverified recomputation could
be served in their place, but would be a wrong answer whenever it differs.

A third case, [the rows before a suspect tick](rows-before-suspect-tick-stay-lost.md), was long taken to have no fix either, wrongly.

**Test.** `StoredHistoryTest.restoresHistoryBlobThatCrossesAForkPoint`. `ModelJarTest.recoversSchemaOfStoredJarWithoutTheFileThatItRead` has an expected failure
for case 1, and `StoredHistoryTest.failsForkInsideLostHistoryOfADeletedRun` shows case 2: the fork fails with the reason.

**Cost.** One recomputation per scenario of such a blob.
