# An index that was created after a backup reused its versions and epochs

**Found by** an independent tester of the restore (a model).

**Symptom.** An index was created after a backup, and built again after the documented restore. It had version 1 again, and its
epoch fell from 6 to 1, so a running client was refused as ahead of the nodes.

**Cause.** The leader [advanced the counters](restored-backup-reuses-counters.md) only of the records in the backup.

**Fix.** The cluster record keeps the time of the restore, and every index record that is created later starts from it, as if it
had been dropped then. An index that the backup shows as dropped has a record, and was already advanced.

**Cost.** After such a restore, the first version of every new index has a ten-digit number: the names that were used after the
backup are unknown.

**Test.** `test_index_that_was_created_after_the_backup_reuses_no_epoch_or_version`.
