# The Python client deadlocked on a command's stdout

**Found by** the independent test of the clients, by a model.

**Symptom**. `run_sweep` with a printing jar, and `read_state` with 1,500 fields, never returned.

**Cause**. It read stderr to its end while the command was blocked on the full pipe of stdout.

**Fix**. Stdout goes to a temporary file.

**Test**. `test_command_may_write_more_than_a_pipe_holds`.

**Cost**. None.
