# With `--header`, the header of a later part became an edge

**Found by** the independent test of the importer's fixes, by a model.

**Symptom.** Parts that each began with `1,2`, or with different words above text ids, gained an edge per later part.

**Cause.** The first fix of [split parts](split-parts-with-names.md) let `--header` apply to the first part only.

**Fix.** `--header` applies to every part again.

**Test.** `PartsImportTest.appliesHeaderOptionToEveryPart`.

**Cost.** None.
