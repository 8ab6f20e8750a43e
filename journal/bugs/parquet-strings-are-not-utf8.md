# `search` wrote a Parquet string column with bytes that are not UTF-8

**Found by** an independent test.

**Symptom.** pyarrow could not decode the returned values of an attribute that was built from a binary column.

**Cause.** An index has one type for strings and bytes, and the output always had strings.

**Fix.** An attribute with such bytes in the first row group is binary. A binary column for every string would have changed all other outputs.

**Limits.** If only a later row group has such bytes, the command fails and names JSON Lines. No test has an output of that size.

**Test.** `test_parquet_output_has_a_binary_column_for_bytes_that_are_not_utf8`.
