# A restored index without writes gets those of its dropped successor

**Found by** an independent test of [the previous fix](restore-revives-dropped-successor.md).

**Symptom.** An index that never had a write is backed up and dropped. It is created again, written and dropped. Before the next garbage collection, the backup
is copied over the store, which the runbook says to empty. After `adopt-store` and `publish`, the restored version has the successor's deletes and upserts.

**Cause.** `LogLeader::DiscardRecordsIfDropped` writes no start marker for an index without writes, so `DiscardSegmentsAfterDrop` finds no boundary.

**Fix.** A backup whose record has no log owns no segment, so an adoption that undoes a drop gives up all of them. A marker at the drop would
need a log, and so a store with conditional writes, for every index.

**Cost.** Writes that the original index received after the backup are given up too, as its drop had done. `adopt-store` prints their revisions.

**Test.** `test_backup_without_writes_gets_no_writes_of_a_dropped_successor`.
