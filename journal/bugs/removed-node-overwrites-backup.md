# A removed node undid the changes after a restore from a backup

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After the store was restored and every node was removed with `--force`, one of them booted with its old disk.
Its catalog replaced the cluster's: a later denial was undone, and the served version's objects were deleted.

**Cause.** The restoring leader took the backup's term plus one, which is below the terms that followed the backup.

**Fix.** Every leader counts its term from at least the Unix time in seconds. Doing so only after `--force` missed
hosts that were restored together with their state directories, which no process can detect. After a detected restore,
the leader also writes every index in its term.

An index that was first built after the backup was [a separate bug](returning-node-adds-index-without-objects.md).

**Test.** `test_removed_node_does_not_overwrite_a_restored_catalog` and
`test_intact_node_does_not_overwrite_hosts_that_were_restored`.
