# `--skip-lines` dropped the first rows of later parts

**Found by** the independent test of the clients, by a model.

**Symptom.** A file with a title, split into ten parts, gave 90 of 100 edges with `--skip-lines 1`.

**Cause.** The option applies to every part, but `split` leaves the title in the first.

**Fix.** The import is refused if a later part has no header below its skipped lines, and one of them has the fields of a row and
differs from those of the first part. Applying the option to the first part alone would have broken parts that each have the
title. In 0.3.0 the check was in the reader of edge lists and needed a delimited first part with rows, so it missed SocioPatterns
and NetworkX files. `TableOpener` now applies it to the parts of every format.

**Tests.** `PartsImportTest.skipsNoRowOfALaterPart` and `skipsNoRowOfALaterPartInAnyFormat`.

**Cost.** None.
