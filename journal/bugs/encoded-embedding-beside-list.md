# `bbox` was indexed beside embeddings that were bytes or text

**Found by** an independent test of the limit in [an earlier entry](wrong-embedding-column.md).

**Symptom.** Tables with `bbox` and a binary or JSON column `features` were published with dimension 4.

**Cause.** Bytes and text counted as possible embeddings only under five names.

**Fix.** If the list's name is no more like an embedding than the other column's, the values decide: any bytes, base64 or text
that consists of numbers make the file ambiguous. Refusing every text column was rejected, because most tables have a title.

**Cost.** A table with images as bytes and a list named like `features` needs `--embedding-column` once. Parquet reads the
first value of each such column.

**Test.** `test_unreadable_embedding_column_is_not_replaced_by_another_list` in `tests/test_input.py`.
