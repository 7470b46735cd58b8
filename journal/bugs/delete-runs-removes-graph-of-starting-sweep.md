# `--delete-runs` could remove the graph of a starting sweep

**Found by** a review of the sweeps, by a model.

**Symptom.** The second sweep ended with "Graph ... is not registered".

**Cause.** A graph is protected by its runs, and a sweep has none between its check for the graph and its first submission.

**Fix.** The sweep uploads the graph again and repeats the submission.

**Test.** `SweepCommandTest.uploadsGraphAgainThatIsDeletedBeforeTheFirstSubmission`.

**Cost.** None.
