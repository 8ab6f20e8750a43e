# A rollback to another type of an attribute served null

**Found by** an independent test.

**Symptom.** Version 2 changed `price` from integer to float, and a row was updated to 1.5. `rollback` succeeded, and served null.

**Cause.** A rollback counted only the attributes that the served version lacks. Unlike `publish`, it needs no `--allow-schema-change`.

**Fix.** It also counts the values that do not convert to the earlier type.

**Cost.** Such a rollback reads the log, and needs `--allow-missing-upserts` if that is trimmed beyond the served export.

**Test.** `test_rollback_counts_the_values_that_the_earlier_type_of_an_attribute_cannot_hold`.
