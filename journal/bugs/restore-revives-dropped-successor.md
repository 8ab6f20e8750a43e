# The restore of a backup revived the index that had just been dropped

**Found by** an independent test.

**Symptom.** An index was created again after its backup, and dropped as `adopt-store` advises. The backup was then copied over the store before
the next garbage collection. `adopt-store` restored the dropped index, and the backup's version was deleted.

**Cause.** The newest record with present manifests counted as the backup, and the leader's own records list versions that await the collection.
With the right record, the log still had the uncollected writes of the dropped index, which the backup's version then applied.

**Fix.** The records that have reappeared are preferred to the leader's own. When the adoption undoes a drop, it gives up the segments
after the first start marker that the backup's log does not reach. It also records the store's state at once: the test found that a second restore
before the next collection could go undetected.

**Limits.** If such a backup itself spans a trimming of the log, its writes after the gap are given up too. `adopt-store` prints their revisions.

**Test.** `test_copied_backup_is_preferred_to_a_dropped_index_that_is_not_collected_yet`.
