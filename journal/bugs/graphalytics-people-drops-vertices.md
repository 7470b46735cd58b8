# `--people` hid the vertices of `NAME.v`

**Found by** the independent test of the clients, by a model.

**Symptom.** Vertices that only `town.v` listed were lost. A `.properties` file of two graphs gave the direction of the first by
name.

**Cause.** The vertex list was read only in place of a people table, and keys were matched by their suffix.

**Fix.** The vertex list is read beside the people table. The key with the graph's name decides, and other keys must agree.

**Test.** `PartsImportTest.readsGraphalyticsFilesBesideAPeopleTable`.

**Cost.** None.
