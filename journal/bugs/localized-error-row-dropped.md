# Rows with a localized spreadsheet error were dropped as comments

**Found by** the independent test of the importer, by a model.

**Symptom.** `#NV;3;1,5` and `#N/D;4;2` vanished from a file with integer ids. With `--ids text`, so did rows whose first id was
`#` or `# 1`.

**Cause.** `TextChunk` knew only the English error values, and every other line that starts with `#` was a comment.

**Fix.** An upper-case word of any script after `#`, followed by a separator and a number or another error, is data, which the id
check then refuses. A list of error values per language would have been incomplete. Treating every well-formed line as data was
rejected, because `#1,2` is a commented-out edge. With text ids, `#,b` and `# 1,b` are refused as ambiguous; prose has a
space after its commas and stays a comment.

**Test.** `AmbiguousImportTest.rejectsLocalizedSpreadsheetError`, `dropsNoRowWithTextIds`.

**Cost.** A comment such as `#TODO,1` is refused, also in the tables of a scenario.
