# A new leader deleted a backup that was being copied

**Found by** the design of the detection of a restored store, and shown by a test (a model).

**Symptom.** After a `drop`, a backup was copied into the store while a controller led. The leader changed before the backup's catalog objects had arrived, and
its successor deleted the versions, segments and denylists again.

**Cause.** A leader deletes each thing only once, but remembered that in four maps in RAM.

**Fix.** `CompletedDeletions` keeps each completed deletion in etcd, for every later leader. A record counts only until the next restore that the catalog
records, so `adopt-store` still has the unused parts of a backup collected.

**Cost.** One etcd key for each build whose version is deleted, until its record expires, and up to three for each index. The output of a worker that outlives its
build's version now stays until that record expires, also across a change of leader.

**Limits.** [No leader can protect](../restored-store.md#what-no-leader-can-protect) a copy from the first deletion of an object.

**Test.** `test_backup_that_is_being_copied_during_a_change_of_leader_is_kept`.
