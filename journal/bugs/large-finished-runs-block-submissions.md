# Large ended runs blocked their owner's submissions

**Found by** the independent test of the commit log, by a model.

**Symptom.** After 11 to 13 ended runs with records of about 12 MiB, every submission of their owner was refused with 409.

**Cause.** `CatalogMaintainer` never moved a record above 8 MiB out of the commit log, because one command of 15 MiB had to
restore it, together with the fork or export that needed it.

**Fix.** `CommandParts` proposes a large command in parts, which the state machine collects and applies with the last. A record
above 1 MiB is restored that way before the request's own command. Counting only unfinished runs was rejected, because one owner
could then fill the log. Larger Raft entries were rejected too: each member allocates a write buffer of that size.

**Test.** `LargeRecordTest`, `LargeRestorationTest`, `CommandPartsTest`.

**Cost.** A coordinator decodes one page, and restores one large record, at a time. The state may hold 128 MiB of parts. A record
above 64 MiB, such as the fifth fork in a chain of scenarios of 12 MiB, still stays until it is deleted, since its restoration
would need most of a heap of 2 GiB.
