# One NaN query made `search` write no rows

**Found by** an independent tester of the clients (a model).

**Symptom.** `search` exited before its first query, although it promises a row for each.

**Cause.** It read queries with the validation of a build.

**Fix.** It passes invalid vectors on, and the refusal of each becomes its row.

**Test.** `test_search_writes_an_error_row_for_a_non_finite_query` in `tests/test_input.py`.
