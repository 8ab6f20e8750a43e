# Nodes that are cut off only from etcd lose replicas that have no replacement

**State:** open.

**Found by** an independent tester who checked clients' histories (a model).

**Symptom.** Four of six nodes, which all hold one shard, are cut off from etcd and keep their serving leases. After the replacement delay their
replicas are retired, and the two others refuse 26% to 32% of the queries. No answer is wrong.

**Cause.** `Reconciler::CollectNodes` counts a node without an etcd lease as lost, although it answers the leader, and `Placer::RestoreShard` retires its
replica once `controller.replicas` others remain.

**Option.** Not implemented: retire the replica of a lost node that still answers the leader only after a replacement is assigned.

**Workaround.** Restore the connection to etcd within `controller.node_replacement_delay_s`.

**Test.** `test_serving_node_without_etcd_keeps_a_replica_that_has_no_replacement` is an expected failure.
