# A partition attribute changed its type between builds

**Found by** an independent tester of the input fixes (a model).

**Symptom.** When a daily window moved from `month=09,10` to `10,11`, every filter on the string `"10"` was refused.
From `11,12` to `12,01`, so was every integer filter.

**Cause.** Each build inferred the type from its own directories.

**Fix.** `pin` keeps the served version's type if that can represent all directories: `10` as a string, or `01` as an
integer. A stray `month=unknown` at first made the attribute a string, which every later build then kept, as another
tester (a model) showed. Such a build now fails, as in 0.3.0.

**Test.** `test_partition_attribute_keeps_its_type_between_builds` and
`test_stray_partition_does_not_change_the_served_type` in `tests/test_input_ambiguity.py`.
