# One null id replaced every id with its row index

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** If the first JSON row lacked `ID` or `sku`, or pandas had stored `sku` as float64 for one null,
all 1,000 ids were row indices. `--id-column` was ignored for `.npy` input.

**Cause.** Candidates for the id column came from row 0, and from floating-point columns only by name.

**Fix.** A field that first appears, or is first not null, in a later row is a candidate too. So is a
floating-point column whose first 256 values are distinct integers, which leaves ratings and prices alone.
`--id-column` is refused for matrices.

**Test.** `test_null_id_does_not_turn_the_ids_into_row_indices` in `tests/test_input.py`.
