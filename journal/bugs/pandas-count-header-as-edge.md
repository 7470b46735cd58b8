# The header `sender,recipient,0` became an edge

**Found by** the independent test of the importer, by a model.

**Symptom.** The output of `groupby().size().to_csv()` with names as ids gave two extra people.

**Cause.** Any number in line 1 counted as evidence of data.

**Fix.** A number outside the id columns is no evidence, since a count is named `0` and a pivoted table has years. Line 1 is
undecided if its ids are words that resemble none below.

**Test.** `AmbiguousImportTest.rejectsWordsBesideANumberInLineOne`.

**Cost.** A file without a header that starts with `ann,bob,3` needs `--no-header` unless one of these names recurs in its first
200 lines. Such a table of people needs a header.
