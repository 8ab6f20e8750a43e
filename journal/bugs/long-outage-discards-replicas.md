# After a long outage of all nodes, the controller discarded intact replicas

**Found by** an independent tester who checked clients' histories (a model).

**Symptom.** Nine nodes were cut off from etcd for longer than the replacement delay. On their return, 13 to 16 of 18 replicas moved
to the first few, and some shards kept only one. Killing that node then failed 97% to 100% of the queries.

**Cause.** Every node counted as lost. With one node back, `Placer::RestoreShard` required only one replica, and retired the others.

**Fix.** Lost nodes count towards the required replicas until they are removed, so a replica is given up only when
`controller.replicas` others are ready. The replacement delay does not run while no node is available.

**Cost.** A node that is lost in a total outage is replaced one delay after the first node returns.

**After a change of leader.** Replicas still moved, because the new leader started from the cluster record's `down_seconds`, which included
the outage. A leader that started during the outage also added the time for which its recovery had waited. `down_seconds` now stands still while no
node is available, and a recovery counts for at most its grace period of 3 s.

**Tests.** `ReconcilerTest.NodesThatReturnOneByOneAfterATotalOutageKeepTheirReplicas` and
`LostNodesKeepTheirReplicasWhileTooFewNodesCanReplaceThem`.
`test_replicas_stay_after_a_change_of_leader_during_a_total_outage` changes the leader at the start and at the end of the outage.
