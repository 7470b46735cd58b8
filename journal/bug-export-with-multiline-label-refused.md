# A valid field with line breaks could not be imported

**Found by** the independent test of the fixes, by a model.

**Symptom.** An address such as `"12 High St\nLeeds,UK"` was refused, also in a file of `graph export`, and no option accepted it.

**Cause.** Nothing distinguishes it from [rows between two stray quotes](bug-stray-quotes-join-rows.md).

**Fix.** `--multiline-fields` decides, and the error names it. `--escaped-formulas`, which the import command of every CSV export
has, implies it.

**Test.** `GraphExportCommandTest.reproducesFieldWhoseLinesResembleRows`.

**Cost.** One more option.
