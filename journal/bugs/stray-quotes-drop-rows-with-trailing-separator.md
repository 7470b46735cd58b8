# Stray quotes still joined rows with a trailing separator or text ids

**Found by** the independent test of the fixes, by a model.

**Symptom.** 3 of 5 edges were imported, without an error.

**Cause.** [The check](stray-quotes-drop-rows-with-spaces.md) counted trailing empty fields, and guessed from spaces and
digits whether a line is prose.

**Fix.** A third refinement of the guess was discarded. A record is refused if two of its lines have at least the separators of a
row, which holds for any two joined rows. [`--multiline-fields`](export-with-multiline-label-refused.md) accepts it. Refusing
every field with a line break seemed to protect no further row, which [was wrong](stray-quotes-still-drop-rows.md).

**Test.** `AmbiguousImportTest.rejectsStrayQuotesAroundTrailingSeparatorsOrTextIds`.

**Cost.** More notes with line breaks and commas require the option.
A line with both a doubled quote and more separators than a row does not count, so that escaped text imports as before.
