# Nodes that were cut off only from etcd lost replicas that had no replacement

**Found by** an independent tester who checked clients' histories (a model).

**Symptom.** Four of six nodes, which all held one shard, were cut off from etcd and kept their serving leases. After the replacement delay their
replicas were retired, and the two others refused 26% to 32% of the queries. No answer was wrong.

**Cause.** `Reconciler::CollectNodes` counted a node without an etcd lease as lost, although it answered the leader, and `Placer::RestoreShard` retired its
replica once `controller.replicas` others remained.

**Fix.** Such a node keeps its replica while the shard would otherwise have fewer than its full count. It is still replaced where another node has space.

**Test.** `test_serving_node_without_etcd_keeps_a_replica_that_has_no_replacement`.
