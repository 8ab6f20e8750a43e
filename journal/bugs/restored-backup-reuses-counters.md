# A restored backup locked out running clients and reused version numbers

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** etcd and the store were restored from backups of the same state, onto empty nodes. Every running client was
refused as ahead of the nodes, and the next build had the number of a lost one.

**Cause.** The counters advanced only if etcd was behind another copy, and by 1,000, which a backup's age can exceed.

**Fix.** A leader also advances them if no member has kept the catalog. Epochs and denylist revisions then reach at least
the Unix time in milliseconds, which also orders two restores of one backup.

A tester of the fix (a model) showed that a node which restarted before the leader counted as intact, and that two
restores of one backup gave the same version numbers. A copy now counts only in the state directory that the cluster record
names, which also detects restored directories. Version numbers reach the Unix time in seconds.

**Open.** Files or disk snapshots that are restored into the same directories leave exactly the state of a stopped cluster.
Advancing the counters at every start of a whole cluster would fail its running builds.
`tests/test_known_issues_restore.py` shows the case.

**Test.** `test_restored_backup_reuses_no_epoch_or_version`.
