# Binary integers in Parquet became one label

**Found by** an independent test, by a model (`parquet-binary-integers-merge`).

**Symptom** An `Int128` attribute of Polars with the values 0 to 32 was imported as one empty label. Larger values became characters.

**Cause** Polars stores 16 bytes without an annotation. Such bytes are decoded as text, since some writers do not mark their strings,
and a label is trimmed of NUL padding, and with it of all control characters.

**Fix** An attribute or layer of 16 unannotated bytes is refused. A rule about the values would not do: 66 has the bytes of a padded `B`.
For integers of other widths, a label that starts with a control character is refused. Columns that are not imported are not checked.

**Test** `ParquetImportTest.rejectsInt128AsLabelUnlessOmitted`, `rejectsBinaryIntegerAsLabel` and `readsBinaryTextWithNulPadding`.

**Cost** Unannotated text with a fixed width of exactly 16 bytes must be exported as a string.
