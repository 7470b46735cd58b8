# Python raised `OSError` for an override above 128 KiB

**Found by** the independent test of the clients, by a model.

**Symptom.** `submit_run` with 20,000 seed ids ended with "Argument list too long".

**Cause.** Each override is one argument of the command, which Linux limits.

**Fix.** An `InvalidInputError` names the key and the remedies: the scenario file, or `submit_toml`. The limit itself stays, so
the reproduction script, which expects a run, still fails.

**Test.** `test_cluster.py::test_names_override_that_exceeds_a_command_line`.

**Cost.** None.
