# A query log with nested results was refused

**Found by** an independent tester of the clients (a model).

**How it showed.** `build --queries` failed on a log with the columns `query` and `results={ids, distances}`, which 0.3.0 accepts. The error
named `--embedding-column`, which selects the column of the items.

**Cause.** The check for embeddings in a nested list of any size also ran on logs, whose dimension is known.

**Fix.** In a log, a nested list counts only if it has that dimension in some row, and never
beside a column `query`. The error says to export one column.

**Test.** `test_nested_results_of_a_query_log_are_ignored` in `tests/test_input_ambiguity.py`.
