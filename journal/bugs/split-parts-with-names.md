# Split parts with names as ids could not be imported

**Found by** the independent test of the importer, by a model.

**Symptom.** After `split -l`, the second part was "header or data". `--header` was refused, and `--no-header` made "source" and
"target" people.

**Cause.** Each part's header was detected without the first part, and the option applied to all parts.

**Fix.** For a table in parts, `--no-header` makes undecided lines data and keeps a header with recognized names, and the error
says so. Reading an undecided line as data by default was rejected: a part with another header would silently add two people. The
first fix gave that meaning to `--header`, and [had that very fault](later-part-header-imported-as-edge.md).

**Test.** `PartsImportTest.readsSplitFileWithNamesAsIds`.

**Cost.** Split text ids below unrecognized names need `--source-column` and `--target-column` with those names.
