# Python truncated a label at NUL

**Found by** the independent test of the clients, by a model.

**Symptom.** Labels that differed only after a NUL character were equal in a table that was read from CSV.

**Cause.** The C parser of pandas ends a field there.

**Fix.** A file with NUL is escaped in memory before it is parsed.

**Test.** `test_table_keeps_labels_as_text`.

**Cost.** One more scan of each CSV file.
