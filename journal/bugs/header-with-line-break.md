# A header cell with a line break was refused

**Found by** the independent test of the importer, by a model.

**Symptom.** `id,"smoker<LF>(yes/no)",age` gave an error about a valid row.

**Cause.** The sample for detection consisted of physical lines.

**Fix.** Once the separator is known, a sample with quotes is read again as records.

**Test.** `AmbiguousImportTest.readsHeaderCellWithLineBreak`.

**Cost.** The first megabyte of such a file is read twice.
