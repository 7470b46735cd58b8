# A fork that added a jar was refused for its parent's default

**Found by** the independent test of the clients, by a model.

**Symptom.** `fork --set model.jar=...` of a built-in run was refused for `verify = "standby"`, which the user had not set. The
reverse was refused for `"replay"`.

**Cause.** A stored scenario has its defaults filled in.

**Fix.** A fork omits an inherited `verify` that equals the default, before its overrides apply.

**Test.** `VerifyModeTest.appliesDefaultOfTheModelThatAnOverrideSelects`.

**Cost.** None.
