# `search` wrote a Parquet string column with bytes that are not UTF-8

**Found by** an independent test.

**Symptom.** pyarrow could not decode the returned values of an attribute that was built from a binary column.

**Cause.** An index has one type for strings and bytes, and the output always had strings.

**Fix.** An attribute with such bytes is binary. A binary column for every string would have changed all other outputs. If the first such
bytes follow a written row group, the file is rewritten with the binary column. At first the command failed in that case.

**Cost.** One more pass over the output for each such attribute, with space for a second copy. The output must then be a regular file.

**Tests.** `test_parquet_output_has_a_binary_column_for_bytes_that_are_not_utf8` and `ResultWriterTest`.
