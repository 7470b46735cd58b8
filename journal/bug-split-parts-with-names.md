# Split parts with names as ids could not be imported

**Found by** the independent test of the importer, by a model.

**Symptom.** After `split -l`, the second part was "header or data". `--header` was refused, and `--no-header` made "source" and
"target" people.

**Cause.** Each part's header was detected without the first part, and the option applied to all parts.

**Fix.** With `--header`, a later part has a header only if it repeats the names or clearly is one, and the error advises that
option. Reading an undecided line as data by default was rejected: a part with another header, `from_user,to_user`, would silently
add two people.

**Test.** `PartsImportTest.readsSplitFileWithNamesAsIds`.

**Cost.** None.
