# A series within a referenced file was ignored

**Found by** the independent test of the epidemic model, by a model.

**Symptom** A `series_file` with factor 0 within `schedules_file` gave 3,404 infections.

**Cause** Inlined content is not searched for references, and the unread key resembled no missing one.

**Fix** It is refused, with the remedy. Resolving it was rejected: a jar may read such a key of a foreign file as plain
text.

**Test** `ScenarioTest.refusesUnreadKeyOfReferencedFileUnlessInherited`.

**Cost** None.
