# A restored backup locked out running clients and reused version numbers

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** etcd and the store were restored from backups of the same state, onto empty nodes. Every running client was
refused as ahead of the nodes, and the next build had the number of a lost one.

**Cause.** The counters advanced only if etcd was behind another copy, and by 1,000, which a backup's age can exceed.

**Fix.** A leader also advances them if no member has kept the catalog. Epochs and denylist revisions then reach at least
the Unix time in milliseconds, which also orders two restores of one backup.

**Limits.** A backup that includes the state directories has exactly the contents of a stopped cluster. Two restores of one
backup give the same version numbers.

**Test.** `test_restored_backup_reuses_no_epoch_or_version`.
