# `month=01` to `month=12` could not be an attribute

**Found by** an independent tester of builds (a model).

**Symptom.** The build failed with `attribute 'month' has both integer and string values`.

**Cause.** Each directory got its own type: `01` a string, `10` an integer.

**Fix.** `pin` looks at all paths, and makes a column of mixed types a string column.

**Test.** `test_partition_values_of_mixed_types_are_strings` in `tests/test_input.py`.
