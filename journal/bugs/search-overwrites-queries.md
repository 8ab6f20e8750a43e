# `search` overwrote one of its query files

**Found by** an independent tester of the clients (a model).

**Symptom.** With `--queries DIR --output DIR/part-0.parquet`, the results replaced the queries.

**Cause.** The output was compared with the argument, not with the files that it selects.

**Fix.** It is compared with every selected file, and with `--exclude-ids`, which had no check. The queries
are listed once more.

**Test.** `test_search_does_not_overwrite_its_inputs` in `tests/test_input.py`.
