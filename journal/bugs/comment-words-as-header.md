# A prose comment was taken for the header

**Found by** the independent test of the importer, by a model.

**Symptom.** `# from January to March` above four columns made column 3 the target.

**Cause.** Any comment with the right word count and a source and a target word, in any position, was the header.

**Fix.** A comment of words is the header only if it starts with the id columns. Otherwise the file is refused, and `--no-header`
ignores the comment. Silently ignoring it was rejected: `# time source target` is a real header, and the first two columns would
then be wrong. A comment that has the file's own separator, such as `# time,source,target`, is no prose and stays a header.

**Test.** `AmbiguousImportTest.rejectsCommentThatOnlyResemblesAHeader`.

**Cost.** `# time source target` needs its `#` removed.
