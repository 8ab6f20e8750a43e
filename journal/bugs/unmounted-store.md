# An unmounted store was taken for an empty one

**Found by** independent testers of the catalog, of builds and of suspected weak points (models).

**How it showed.** With an empty etcd, a controller that started before the share was mounted began a new
catalog: a denial was lost and version numbers were reused. A running controller re-created a missing store
with only the changed records. One worker without the mount failed every build.

**Cause.** Every process created the store's directory, and any directory was accepted as the store.

**Fix.** A store without the cluster's `cluster-id` object is unavailable, and a worker takes no task while
its store is. Only a leader creates the directory, once etcd and the nodes show that the cluster is new; a
first attempt never created it, which broke new clusters that are started by hand. Each write of the catalog
also restores the records that the store lacks. Cost: a directory store reads that object before each write,
deletion and listing, and a replaced store needs it created by hand. An existing empty directory or prefix,
together with an empty etcd and no registered node, still starts a new cluster; the old nodes and store then
refuse it, and nothing of theirs changes.

**Tests.** `tests/test_cluster_identity.py` and
`CatalogStoreTest.AWriteRestoresUnchangedRecordsThatTheStoreHasLost`.
