# A backup that was copied over the store was deleted again

**Found by** an independent test (a model).

**Symptom.** After a `drop`, the backup was copied into the store without emptying it. The index stayed dropped, and its objects were collected.

**Cause.** Only a store whose newest record was too old counted as restored.

**Fix.** [Records that reappear with a deleted version](../restored-store.md) count too, and `adopt-store` takes the backup's from them. It first
commits an empty segment, since the start marker that it removes may be the only object with the log's head.

**Cost.** None with up to four objects of a record. A store that refuses deletions now accepts no fifth one.

**Test.** `test_backup_that_is_copied_over_the_store_is_kept_until_it_is_adopted`.
