# `drain` left one replica beside a lost node

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** One of three nodes had been down for the replacement delay. `drain` of another succeeded, and left one replica.

**Cause.** `Placer::RestoreShard` lowered the required replicas to the number of nodes that were neither draining nor lost.

**Fix.** Lost nodes count until they are removed, and the refusal names them.

**Cost.** Such a drain needs `remove-node` of the lost node first.

**Test.** `ReconcilerTest.ADrainKeepsItsReplicasUntilLostNodesAreRemoved`.

**New versions.** A version that was published during the refused drain still got one replica, because a draining node accepted none.
While fewer nodes accept replicas than a shard requires, a draining node with space now takes the missing one, and gives it up when
another node returns. A node that is already drained takes none, because its operator may stop it.
The test is `test_new_version_has_two_replicas_during_a_refused_drain`.
