# A full store was never garbage-collected

**Found by** an independent tester of the connectors (a model).

**How it showed.** A build exceeded a bucket's quota. Its objects stayed, `drop` freed nothing, and every later `deny`
and build failed.

**Cause.** The collection waited until the store had the newest index records, for which there was no space.

**Fix.** If the store is readable but refuses writes, it suffices that etcd and a write quorum of nodes have the records.

**Cost.** If etcd and all nodes are lost before the store accepts the records, the restored catalog can list a dropped or
expired version whose objects are gone.

**Tests.** `test_garbage_is_collected_while_the_store_refuses_writes`.
