# A leading row with the id `#` was skipped in a whitespace-separated file

**Found by** a review of the importer, by a model.

**Symptom.** The file `# b`, `a b`, `b c` without a header imported two edges.

**Cause.** `# b` is both a row of two text ids and the usual form of a comment. A leading line was checked only if no space
followed the sign, so that KONECT's `% bip unweighted` above three columns stayed a comment.

**Fix.** With text ids, a leading comment that has as many fields as a row is refused, and the error names `--skip-lines`. SNAP and
KONECT files are exempt, since line 1 or `--format` declares a format that starts with comments.

**Test.** `CommentImportTest.rejectsLeadingRowWhoseIdIsACommentSign` and `rejectsLeadingPersonWhoseIdIsACommentSign`.

**Cost.** `# contacts` above two columns of text ids needs `--skip-lines 1`.
