# An id column that was also an attribute was replaced by row indices

**Found by** an independent tester of the clients (a model).

**How it showed.** With `--attribute-columns item_id` and no `--id-column`, 100 of 100 answers had a row index, and `deny` removed
another item.

**Cause.** No attribute counted as a possible id column.

**Fix.** `pin` refuses the input if an attribute is named like an identifier, and nine tenths of its values in the first 16,384
rows are distinct.

**Replaced.** Under a name such as `offer`, ids could not be told from prices or times. Since 66d08485, a table with another column
[never defaults to row indices](../declared-input.md).

**Cost.** `pin` reads those rows. A nearly unique `seller_id` in an input without ids needs `--row-index-ids`.

**Test.** `test_table_with_another_column_does_not_default_to_row_indices`.
