# Stray quotes still joined rows that had spaces

**Found by** the independent test of the fixes, by a model.

**Symptom.** A file with `, ` as its separator, or a comment between the quotes, lost edges without an error.

**Cause.** [The check](stray-quotes-join-rows.md) took every line with a space after a separator for prose.

**Fix.** Such a line counts as a row if the record's first line has spaces too, or digits in the same column. Comments are passed
over.

**Test.** `AmbiguousImportTest.rejectsStrayQuotesAroundSpacesOrComments`.

**Cost.** More multi-line notes whose lines have as many commas as a row are refused.
