# Another cluster's catalog replaced the cluster's own

**Found by** an independent tester of suspected weak points (a model).

**How it showed.** One node with a staging cluster's state directory or `store.uri` replaced the catalog
within 2 s if staging had had more leaders. The denylist was lost, and garbage collection deleted the served
versions. A second cluster on the same store did likewise.

**Cause.** Any two copies merged by the higher term, and nothing said which cluster a copy belonged to.

**Fix.** A [cluster id](../../docs/internals/catalog.md#cluster-id) in the records, the sync messages and the store. A
second cluster on a store looks exactly like the loss of etcd and of all nodes. A heartbeat in the store would
tell them apart only while the first cluster runs, so it was not built: the leader waits for `remove-node
--force` instead. Cost: that recovery now needs the command also when empty nodes run under the old ids.

**Tests.** `tests/test_cluster_identity.py` and `ClusterIdentityTest`.
