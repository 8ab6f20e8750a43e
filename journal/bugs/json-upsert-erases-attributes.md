# An upsert of JSON Lines erased the attributes that it misspelled

**Found by** two independent tests.

**Symptom.** Rows with `Price` for `price` were written with a null price. So were the rows of `get --output`, which nests
the values. Parquet with the same columns was refused.

**Cause.** The check for unknown columns knew only the first row's fields, so it was skipped for JSON Lines.

**Fix.** Readers list the columns of every row. One rule serves all formats: an unknown column is refused unless it occurs
beside every attribute. A union of the fields would have accepted `price` in one row and `Price` in the next. The reader
flattens the rows of `get`.

**Cost.** One more parse of a JSON Lines file in `upsert` and `update`.

**Test.** `WriteInputTest.UpsertRefusesAFieldOfAnyRowThatMayBeAMisspelledAttribute`, `tests/test_write_input.py`, and
`test_result_of_get_can_be_written_back`.
