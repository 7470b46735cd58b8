# A leading row with an id such as `#a` was dropped if a comment followed

**Found by** the independent test of the fixes to the importer, by a model.

**Symptom.** The whitespace-separated lines `#a b`, `# end of list`, `c d` and `d e`, with text ids and no header, gave two edges without a message.

**Cause.** With whitespace, only the last line above the first row was checked.

**Fix.** Each is checked, and refused if it has the fields of a row and no space after the sign. [The id `#` alone](comment-sign-as-leading-id.md) was fixed later.

**Test.** `AmbiguousImportTest.rejectsLeadingRowAboveAComment`.

**Cost.** A leading comment such as `#contacts 2020` above two columns of text ids is refused, with the remedy.
