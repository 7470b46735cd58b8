# A demoted run did not regain its priority when disk space was freed

**Found by** a review of the queue, by a model.

**Symptom.** A run that had lacked disk while others committed waited for its retry, 5 minutes or more, although stored data had been deleted.

**Cause.** The only sign for the end of a disk shortage was the first commit after a stall of all runs.

**Fix.** A growth of the space for runs by an eighth is a sign too.

**Test.** `AdmissionTest.preemptedRunIsRetriedWhenStoredDataIsDeleted`.

**Cost.** If the space still does not suffice, the run takes the resources once more for 60 s.
