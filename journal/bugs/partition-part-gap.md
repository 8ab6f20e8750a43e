# A part counted as present if another partition had its number

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** Without `country=de/part-4.parquet`, 2,900 of 3,000 rows were published.

**Cause.** The numbers of all partitions were pooled, as Spark's task numbers must be. pyarrow, DuckDB and
Polars count each partition from 0.

**Fix.** Only the names of Spark, Hive and Dask are pooled. A temporary file or checksum needs its part in its
own directory.

**Test.** `ExportChecksTest.RefusesIncompleteExports`.
