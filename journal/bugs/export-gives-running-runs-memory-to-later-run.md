# An export gave a running run's memory to later runs

**Found by** the independent test of the fixes of the queue, by a model.

**Symptom.** After an export that could not fit beside it, a run stayed queued behind each later run of another owner.

**Cause.** [The export pre-empts its target](export-waits-for-its-run.md), which then queued by the share of its owner, who
had another active run.

**Fix.** The commit log marks such a target, unless it had been backfilled. It precedes the other runs of its priority until it
resumes.

**Test.** `AdmissionTest.targetResumesAfterItsExportAheadOfOtherOwners`.

**Cost.** One appended component in format version 4.
