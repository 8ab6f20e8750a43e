# Lost replicas were recreated late

**Found by** independent testers of the nodes and of recorded histories (models).

**How it showed.** A node whose drives had briefly been full received no lost replica for 30 minutes. With a
replacement delay of 20 s and three changes of leader, replicas were recreated after 69 s.

**Cause.** The backoff that keeps balancing away from a full node also applied to repairs, and the time at
which a node went down was only in the leader's memory.

**Fix.** Such a node takes a missing replica that no other can. The cluster record holds each node's down
time, which costs a write every 5 s until the delay has passed.

**Tests.** `PlacementTest.ANodeThatWasFullTakesAReplicaThatNoOtherCan` and
`test_replacement_delay_continues_across_changes_of_leader`.
