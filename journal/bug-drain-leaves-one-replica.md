# `drain` left one replica beside a lost node

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** One of three nodes had been down for the replacement delay. `drain` of another succeeded, and left one replica.

**Cause.** `Placer::RestoreShard` lowered the required replicas to the number of nodes that were neither draining nor lost.

**Fix.** Lost nodes count until they are removed, and the refusal names them.

**Cost.** Such a drain needs `remove-node` of the lost node first. A version that is published during the refused drain is still placed
only on the other available nodes.

**Test.** `ReconcilerTest.ADrainKeepsItsReplicasUntilLostNodesAreRemoved`.

`test_new_version_has_two_replicas_during_a_refused_drain` is an expected failure for the version that is published meanwhile.
