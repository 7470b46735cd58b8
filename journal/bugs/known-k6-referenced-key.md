# A misspelled key of a referenced file was ignored

**Found by** the independent test of the importer, by a model.

**Symptom** A closure with `ends_at` in `interventions_file` never ended.

**Cause** An unread key of a file was refused only within a small edit distance of a missing key.

**Fix** The guess is removed: a new run refuses every unread key. The EpiHiper parser already marks that format's
annotations as read. Exempting all of an EpiHiper file was rejected, because a coordinator cannot tell its keys from a
fork's overrides.

**Test** `ScenarioTest.refusesUnreadKeyOfReferencedFileUnlessInherited`.

**Cost** Further keys must be removed from a file, or get the prefix `ann:` in an EpiHiper model. A jar must call `get` for
those that it ignores.
