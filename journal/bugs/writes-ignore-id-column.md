# `upsert` and `delete` used a surrogate key as the ids

**Found by** two independent tests.

**Symptom.** An index was built with `--id-column sku` from a table that also has `id`. `upsert`, `delete` and `deny` of files
with the same columns exited with 0, and changed 100 unrelated rows each.

**Cause.** Only builds inherited the column names, from the manifest. The command line knew only the catalog's summary.

**Fix.** The controller serves the manifest's schema, and `dataset/index_columns` matches every file with it; see
[the decision](../index-columns.md). A build also refuses an input of which only later files have the inherited column.

**Cost.** One more controller call and one read of the manifest for each `upsert` or `update`, and for an id list that is a table
with other columns than `id`. Those commands need a controller of this release.

**Test.** `test_commands_use_the_columns_of_the_build` in `tests/test_write_input.py`; `IdListTest`.
