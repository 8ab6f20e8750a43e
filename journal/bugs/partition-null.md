# DuckDB's `country=NULL` was the string NULL

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** 47 of 100 results of a `$nin` filter had a null country.

**Cause.** Only Hive's name for null was known.

**Fix.** `NULL` is null too, as DuckDB reads it.

**Test.** `test_partition_values_of_mixed_types_are_strings` in `tests/test_input.py`.
