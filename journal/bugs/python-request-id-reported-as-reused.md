# A `request_id` of type `UUID` or `int` was reported as a reused run id

**Found by** the independent test of the fixes, by a model.

**Symptom.** `submit_run` started the run, and each method of its handle raised "The id 1 now belongs to another run".

**Cause.** The command received the value's text, but the handle compared the server's string with the object.

**Fix.** `submit_run`, `submit_toml` and `fork_at_tick` convert it with `str`.

**Test.** `test_request_id_is_converted_to_text` in `test_cluster.py`.

**Cost.** None.
