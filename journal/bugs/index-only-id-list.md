# `deny` ignored the ids of a DataFrame without columns

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** With `DataFrame({"id": [17, 42]}).set_index("id").to_parquet(...)`, `deny` exited with 0 and denied nothing.

**Cause.** pandas stores evenly spaced ids as a range in the metadata. The file then has no rows, and counted as an empty list.

**Fix.** The range of a file without columns is the list. An unnamed one with step 1 needs `--id-column`.

**Test.** `test_ids_of_a_pandas_index_without_columns_are_denied`.
