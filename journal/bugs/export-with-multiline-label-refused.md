# A valid field with line breaks could not be imported

**Found by** the independent test of the fixes, by a model.

**Symptom.** An address such as `"12 High St\nLeeds,UK"` was refused, also in a file of `graph export`, and no option accepted it.

**Cause.** Nothing distinguishes it from [rows between two stray quotes](stray-quotes-join-rows.md).

**Fix.** `--multiline-fields` decides, and the error names it. `graph export` prints it where it is needed. At first
`--escaped-formulas` implied it, which [dropped rows](stray-quotes-still-drop-rows.md).

**Test.** `GraphExportCommandTest.reproducesFieldWhoseLinesResembleRows`.

**Cost.** One more option.
