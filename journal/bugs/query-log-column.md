# `--embedding-column` did not apply to the query log

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** A log with a second list column was refused with the advice to set an option that was set.

**Cause.** The readers of the log never got it.

**Fix.** They use that column if the log has it, and otherwise choose as before.

**Test.** `test_embedding_column_also_selects_the_column_of_the_query_log` in `tests/test_input.py`.
