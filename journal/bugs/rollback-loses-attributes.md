# A rollback served null for an attribute that it restored

**Found by** an independent test.

**Symptom.** Version 2 removed an attribute, and a row was upserted. `rollback` then served null for that attribute of the row, whereas
`publish 1` was refused with a count.

**Cause.** A rollback counted only vectors.

**Fix.** Both commands use one condition for reading the log, and count the same rows. Both are refused if the log is trimmed beyond the served export.

**Cost.** A rollback that restores an attribute reads the log, for at most 5 s. With `--allow-missing-upserts` it reads nothing.

**Test.** `test_rollback_counts_the_upserts_without_an_attribute_that_it_restores`.
