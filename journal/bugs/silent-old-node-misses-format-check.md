# A new format was published while the last old node was unreachable

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** During the upgrade from 0.3.0, the last old node was paused for 12 s. A recalibration then published format 4.
The resumed node refused every query until it was upgraded. Without the pause, the command was refused.

**Cause.** `CheckNodesReadFormat` tested only nodes with a live lease in etcd, which ends after 5 s.

**Fix.** It also tests members that have not shut down.

**Cost.** An old node that is lost during the upgrade blocks builds until `remove-node`, or its eviction after
`controller.node_replacement_delay_s`. Nodes of 0.2.0 are no members, so they still count only while they hold a lease.

**Test.** `NodeAvailabilityTest.ASilentMemberOfFormat3BlocksNewerFormatsUntilItsShutdownOrEviction`.
