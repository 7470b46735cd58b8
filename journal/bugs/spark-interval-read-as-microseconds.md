# A Spark interval in Parquet was imported in microseconds

**Found by** the independent test of 0.3.0, by a model (`spark-interval-read-as-microseconds`).

**Symptom.** Ten minutes were the weight 6.0E8.

**Cause.** [The check of units](parquet-duration-raw-units.md) read only Arrow's schema. Spark records the type under its own key.

**Fix.** A weight or attribute is also refused if Spark's schema calls it an interval, of microseconds or of months, or the
metadata of pandas a period or a duration in another unit than seconds.

**Test.** `ParquetImportTest.rejectsTimeWhoseUnitIsOnlyInTheMetadata`, which writes the metadata itself. Spark was not run.

**Cost.** None.
