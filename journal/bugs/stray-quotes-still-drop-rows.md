# Stray quotes still joined rows in the header, beside `""`, and with `--escaped-formulas`

**Found by** the independent test of the fixes, by a model.

**Symptom.** 2 or 3 of 5 edges were imported, without an error.

**Cause.** [The check](stray-quotes-drop-rows-with-trailing-separator.md) guessed from the separators whether a line is a row,
and made an exception beside a doubled quote. It omitted the header, and `--escaped-formulas` disabled it.

**Fix.** After four wrong guesses, every data record that spans lines requires `--multiline-fields`, which `graph export` prints if a
name, label or id has a line break. So does a header, title or skipped line, with one exception, because
[a wrapped header cell](header-with-line-break.md) must import by default: there are rows below, and each further line of the
record has fewer separators than they do, so it cannot be a valid row. The tables of scenarios are read as before, since stored runs parse them again.

**Test.** `AmbiguousImportTest.rejectsStrayQuotesInAnyRecordDespiteEscapedFormulas` and `rejectsStrayQuoteInSkippedLineThatEnclosesRows`;
`GraphExportCommandTest.reproducesLineBreakInIdOrLayerOrName`.

**Cost.** Every note with a line break requires the option, also in an earlier release's export. A CSV export reads each text id once more.
