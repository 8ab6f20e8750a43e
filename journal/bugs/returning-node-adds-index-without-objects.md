# After a restore, a returning node made every node fail its health check

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** An index was first built after a backup. After that backup was restored, a retired node started with its old state directory.
The index reappeared, and every node stayed `loading` and `NOT_SERVING` until it was dropped.

**Cause.** The restoring leader writes every index of the backup in its term, but cannot know the names of later ones. Their records were
therefore merged, and restored into etcd, although the store had none of their objects.

**Fix.** The leader restores an index as unpublished if etcd has no record of it, its record precedes the restore, and the store reports the
manifest of each of its versions as missing. Ignoring such records in `MergeRecords` was rejected: leases require that a process has every record of
its peers, and a move of all nodes to new hosts also counts as a restore, after which the index may be intact.
A first version of the fix dropped the index, which discarded its denials, and the objects of a store that was still being copied.
A tester of it (a model) also showed that retries moved `restore_unix_ms` past the restoring term, so that later records seemed older than the restore.
That time is now derived from the term.

**Remaining.** The nodes have the record until the leader's next term has unpublished it. If the store is unavailable at that moment, or the
restore [was not detected](restored-backup-reuses-counters.md), the index stays published until `unpublish` or `drop`. That is intended, since nothing
is deleted while etcd and the store disagree. `status` names the damaged version and the next step, and an index that no node can load
[no longer fails their health checks](../replica-readiness.md).

**Test.** `test_returning_node_publishes_an_index_only_if_the_restored_store_has_it`.
`test_retried_recovery_does_not_move_the_restore_time_past_its_term` covers the time of the restore.
