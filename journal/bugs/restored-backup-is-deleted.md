# The controller deleted the objects of a restored backup

**Found by** an independent test of operations (a model).

**How it showed.** With etcd left alone, the 16 restored objects of an index that had been dropped after the backup were
deleted. Another index named a compaction that the backup lacked, and was not served. A restore over existing state
directories reused epochs.

**Cause.** Recovery kept etcd's newer records without comparing them with the store.

**Fix.** [The leader detects a restored store](../restored-store.md) before every deletion, and `status` fails until
`adopt-store` has reconciled the catalog. That command keeps the denylists, and always advances the counters.

**Cost.** One more change of the index record for each version that is added or removed. Each garbage collection lists
the stored catalog once more, and an index's stored record before each deletion or trimming.

**Tests.** `test_restored_backup_is_kept_until_it_is_adopted`,
`test_adoption_advances_the_counters_of_restored_state_directories`.
