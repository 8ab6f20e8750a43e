# `upsert` erased an attribute that was the id column, or a misspelled directory

**Found by** an independent test.

**Symptom.** With `--attribute-columns id`, or with `Country=us` for the attribute `country`, the attribute was null in every
upserted row.

**Cause.** The command chose attributes, and looked for unknown columns, only among a file's columns besides the ids.

**Fix.** The id column counts as a column of every row, and so does each partition directory below `--input`.

**Cost.** An update from an export that is partitioned by no attribute needs `--attribute-columns`, as for such a column.

**Test.** `test_upsert_keeps_an_attribute_that_is_also_the_id_column` and `test_upsert_refuses_a_misspelled_attribute` in
`tests/test_write_input.py`.
