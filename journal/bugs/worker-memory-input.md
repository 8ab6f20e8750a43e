# Workers exceeded their memory on Parquet pages, query logs and attributes

**Found by** an independent tester of builds (a model).

**Symptom.** With a limit of 2,048 MiB, `pin` took up to 2,889 MiB on 16 files from DuckDB, and `train` 2,259
MiB for 200 MB of attribute values. With a limit of 300 MiB, a log of 1.1 million queries took 574.

**Cause.** Sixteen threads each decoded a page of 100 MB. The estimate omitted the query sample and the
dictionaries.

**Fix.** The threads share half of the limit through Arrow's capped memory pool, and files that need more are
read again by fewer threads. A query sample or dictionaries that do not fit are refused with the required
memory. Shrinking the sample instead would let the limit change the lists.

**Test.** `test_parquet_page_beyond_the_worker_memory_is_refused` and
`test_query_sample_and_attributes_beyond_the_worker_memory_are_refused` in `tests/test_input.py`.
