# One mistyped id turned all ids into text

**Found by** the earlier work on text ids, which documented it; the independent test of the importer, by a model, wrote its
script.

**Symptom.** One `12O4` among 1,300 integer ids cut a path and changed every random value, with only a note.

**Cause.** The first field that is no integer decided the type, whatever the others were.

**Fix.** `IdPlausibility` counts both kinds, and refuses text ids that numbers outnumber ten to one, naming the first. `--ids
text` accepts them. Refusing every mixture was rejected: hexadecimal hashes are sometimes all digits, and files with `1`, `2` and
`hub` are documented.

**Test.** `AmbiguousImportTest.rejectsRareTextAmongIntegerIds`.

**Cost.** A graph of numbers with a few named vertices needs `--ids text`. In a file of five rows or fewer, a typing error still
gives text ids and a note.
