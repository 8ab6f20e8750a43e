# Floating-point ids with a duplicate or leading nulls became row indices

**Found by** a reviewer of the input fixes (a model).

**Symptom.** A float64 `sku` with a null and a duplicate, or with 300 leading nulls, was ignored without a message.

**Cause.** The column counted only if the first 256 rows had two or more values, all distinct.

**Fix.** The sample is the first 256 values that are not null, also of float32. Nine tenths must be distinct, or half if
there is a null. Only `pin` takes the sample.

**Cost.** `pin` parses all of a JSON Lines input without ids, unless it has `--row-index-ids` or `--ids`.

**Test.** `test_floating_point_ids_do_not_become_row_indices` in `tests/test_input_ambiguity.py`.
