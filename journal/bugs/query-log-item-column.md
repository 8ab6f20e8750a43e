# A build could calibrate on the items in a query log

**Found by** a reviewer of the input fixes (a model).

**Symptom.** With `--embedding-column v`, a log of `user` and the clicked item's `v` was read from `v`. The lists were
trained and the recall was verified on items.

**Cause.** [An earlier fix](query-log-column.md) applied the option to any log that has the column.

**Fix.** Such a log is refused, as by 0.3.0, if another column has vectors of the same dimension. Lists of ids and of
other lengths are ignored.

**Test.** `test_item_column_of_a_query_log_is_not_taken_for_the_queries` in `tests/test_input_ambiguity.py`.
