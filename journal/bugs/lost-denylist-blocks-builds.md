# A lost denylist object blocked builds and audits

**Found by.** Independent testers of the catalog and of the operator's tools (models).

**Symptom.** After `catalog/` in the store returned to an old copy, every build and audit of the index failed.

**Cause.** They read the denylist only from the store, and nothing wrote it again.

**Fix.** The controller restores the object from a node before a build or audit, and in each garbage
collection.

**Cost.** One read of each denylist at those times.

**Tests.** `test_build_starts_after_the_store_has_lost_the_denylist`.
