# `deny` guessed the column and the header of an id list

**Found by** an independent tester of builds (a model) and an independent tester who followed up leads (a
model).

**Symptom.** With the ids in an unnamed pandas index, `deny` denied the values of `is_paid` or `seller_id`. It
denied id 21 of the comment `# spam,21`, and took `ERROR: permission denied` or `[7]` for an empty list.

**Cause.** Any name ending in "id" overrode the index. A comment was recognized only after parsing, by a wrong
field count. Any text was a header, even with no row after it.

**Fix.** The index is ignored only if its values are 0, 1, 2, ...; otherwise `--id-column` must choose.
Comments are skipped before parsing. A single line without rows must be an id name or `--id-column`.

**Cost.** A filtered frame with one column `item_id` now needs `--id-column`: only the name tells it from
`seller_id`. The header `0` has [its own file](pandas-header-zero.md).

**Test.** `IdListTest`, and `test_id_lists_as_text_csv_and_parquet` in `tests/test_input.py`.
