# The leader reported a change of the members before it had finished

**Found by** an intermittent failure of `test_last_node_serves_without_a_controller_long_after_the_first_was_lost` in CI.

**How it showed.** The controller logged `the catalog is replicated on nodes node0, node1`, and a `deny` succeeded. When the
controller and node1 were then killed, node0 refused all queries, although one of two members is a read quorum. With the log
polled every millisecond, 4 of 12 runs failed: those in which `deny` took under 25 ms.

**Cause.** The line was logged when the change began. Until the leader's next poll finishes it, a quorum must also hold among
the three earlier members, so the refusal was right and the report was not. A change that cannot finish was reported as done too.

**Fix.** The leader logs `changing the members to` at the start, and the former line once etcd has the finished change.
The test keeps its steps and limits.

**Test.** `test_controller_reports_only_a_finished_eviction` failed in 6 of 6 runs without the fix, and passed 16 of 16 with it.

**Cost.** None.
