# Parquet durations arrived in their storage unit

**Found by** the independent test of the clients, by a model.

**Symptom.** Ten minutes were the weight 600 in one part and 6.0E11 in another.

**Cause.** Parquet has no duration type. The unit is only in the Arrow schema in the file's metadata, which DuckDB ignores.

**Fix.** `ParquetFooter` reads that schema with Arrow's own classes. A weight or attribute in another unit than seconds is
refused. Converting to seconds was rejected: whoever compensates with `--weight-scale 1e-9` would silently get other weights.

**Test.** `ParquetImportTest.rejectsDurationsInFractionsOfASecond`.

**Cost.** Two small libraries, for Arrow's schema and FlatBuffers.
