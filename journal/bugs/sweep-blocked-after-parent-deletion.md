# A sweep could not resume after a fork's parent was deleted

**Found by** the independent test of the clients, by a model.

**Symptom.** Every repetition executed the parent again and ended with "has other inputs".

**Cause.** Binding a request id to a fork's parent run made the repeated fork of a new, equal parent a conflict.

**Fix.** The sweep attaches to a fork that has its request id, which covers all inputs, without submitting the parent.

**Test.** `SweepCommandTest.attachesToForkWhoseParentWasDeleted`.

**Cost.** None.
