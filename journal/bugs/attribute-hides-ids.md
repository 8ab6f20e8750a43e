# An id column that was also an attribute was replaced by row indices

**Found by** an independent tester of the clients (a model).

**How it showed.** With `--attribute-columns item_id` and no `--id-column`, 100 of 100 answers had a row index, and `deny` removed
another item.

**Cause.** No attribute counted as a possible id column.

**Fix.** `pin` refuses the input if an attribute is named like an identifier, and nine tenths of its values in the first 16,384
rows are distinct.

**What remains.** Under a name such as `offer`, ids cannot be told from prices or times, which are ordinary attributes.

**Cost.** `pin` reads those rows. A nearly unique `seller_id` in an input without ids needs `--row-index-ids`.

**Tests.** `test_ids_that_are_an_attribute_do_not_become_row_indices`; `tests/test_known_issues_input.py` shows the rest.
