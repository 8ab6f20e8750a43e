# A rollback after the upgrade served the vectors of another model

**Found by** an independent test of the upgrade.

**Symptom.** Release 0.5.0 published a version with `--allow-space-change`. After the upgrade, 200 vectors were upserted. `rollback` succeeded, and the old
model's version served all of them. Two concurrent first builds have the same effect without an upgrade.

**Cause.** Both versions have the space id 0, and only `publish` compared such versions.

**Fix.** If the served version was published without a comparison, a rollback compares the two, and counts every upsert if they differ. Deriving an id
from `space_version` was rejected: it also differs between versions of one model, which would lose upserts.

**Cost.** Such a rollback of an index with writes needs the store, or `--allow-missing-upserts`. With that option, the rows have the other model's vectors
until they are upserted again.

**Test.** `test_rollback_counts_the_upserts_that_reached_a_standby_of_another_model`.
