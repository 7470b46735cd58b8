# A leading row with the id `#` is skipped in a whitespace-separated file (open)

**Found by** a review of the importer, by a model.

**Symptom.** The file `# b`, `a b`, `b c` without a header imports two edges. A line above the first row that starts with `#` or
`%` is checked only if no space follows the sign.

**Cause.** `# b` is both a row of two text ids and the usual form of a leading comment, such as `# contacts` or KONECT's
`% bip unweighted` above three columns. The bytes are equal, so no rule tells them apart.

**Fix.** None. [Below the first row or a header](bug-spaced-hash-id-skipped-as-comment.md), and with other separators, such a line is
refused. Here that would refuse documented formats whenever a comment has as many words as a row. A header above the data exposes the row.

**Test.** `AmbiguousImportTest.importsLeadingRowWhoseIdIsACommentSign`, an expected failure.

**Cost.** None.
