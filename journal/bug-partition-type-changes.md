# A partition attribute changed its type between builds

**Found by** an independent tester of the input fixes (a model).

**Symptom.** When a daily window moved from `month=09,10` to `10,11`, every filter on the string `"10"` was refused.
From `11,12` to `12,01`, so was every integer filter.

**Cause.** Each build inferred the type from its own directories.

**Fix.** `pin` keeps the served version's type if that can represent all directories: `10` as a string, or `01` as an
integer. Otherwise, as for `month=unknown`, the values can only be strings, and the build warns.

**Test.** `test_partition_attribute_keeps_its_type_between_builds` in `tests/test_input_ambiguity.py`.
