# An etcd snapshot brought back a removed node

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a restore, `status` listed the node as `down` until it was removed again.

**Cause.** Node records are only in etcd, and the recovery did not compare them with the newer cluster record.

**Fix.** It deletes the records of nodes that the snapshot's cluster record lists and the newest one does not.

**Cost.** None.

**Tests.** `test_etcd_snapshot_does_not_bring_back_a_removed_node`.
