# `delete` and `deny` read other ids than a pandas file meant

**Found by** an independent test, after [two](pandas-header-zero.md) [entries](deny-reads-column-beside-default-index.md) had
declared the files undecidable.

**Symptom.** A `Series` saved as text also deleted id 0. A frame whose unnamed index held the ids 0, 1 and 2 deleted the
values of its column `seller_id`.

**Cause.** The reader chose the likelier reading from the file's extension and from a list of names.

**Fix.** Both are refused, with `--id-column` and the new `--no-header` to choose. The list of names no longer selects a
column; the id column of the index does. A table whose only column is an attribute is refused too.

**Cost.** A text list that starts with 0 needs `--no-header` or the header `id`.

**Test.** `test_id_lists_that_pandas_writes_by_default_need_an_option` in `tests/test_write_input.py`; `IdListTest`.
