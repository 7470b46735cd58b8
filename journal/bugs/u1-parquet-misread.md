# Long decimals and corrupt pages of Parquet files were misread

**Found by** a review of the assumptions about libraries, by a model.

**Symptom.** A weight of 1.50 in `decimal(40,2)` imported as 1.08e17. A page with a wrong checksum imported as another graph.

**Cause.** DuckDB misreads decimals of over 38 digits, and ignores page checksums.

**Fix.** `ParquetFooter` reads the schema and the page headers with Parquet's own structures before DuckDB reads values, refuses
such decimals, and verifies each CRC. Three leads from reading the same code were real too: the float32 123456792 arrived as
123456790, integers near -2^63 became labels, and `part-0~` or `part-0.gz` beside `part-0` doubled its edges.

**Test.** `ParquetImportTest.rejectsDecimalsOfOver38Digits`, `verifiesPageChecksums`, `readsLargeSinglePrecisionNumberExactly`;
`AmbiguousImportTest.readsSmallestIntegerAttribute`; `PartsImportTest.rejectsCopyOfAPart`.

**Cost.** A file with checksums is read once more, by one thread.
