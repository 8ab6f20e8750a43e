# Hosts restored from a backup overwrote the newer catalog of a late store

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** etcd and all state directories were restored from one backup while S3 was down for 12 s.
`rollback` succeeded, and a denial that only the store had was lost.

**Cause.** After 3 s, a process started without the store even if no process had run continuously.

**Fix.** Without the store, a start needs a member that has already established the catalog. A restarted node
cannot load its versions without the store anyway.

**Tests.** `ClusterIdentityTest.WithoutTheStoreOnlyAnEstablishedNodeRestoresTheCatalog`.
