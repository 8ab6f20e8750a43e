# A leader that was cut off from the nodes or the store never resigned

**Found by** an independent tester of suspected weak points (a model).

**How it showed.** Every `deny` failed for 120 s beside a healthy standby.

**Cause.** Leadership depended on etcd alone.

**Fix.** The leader probes the nodes and the store every 2 s and reports a failure in etcd. A standby ends the
term only if it reaches more itself. Resigning unconditionally was rejected: with most nodes down, no
successor could grant leases to the rest. In the same case `deny` now succeeded after 13 s.

**Tests.** `test_standby_replaces_a_leader_that_is_cut_off_from_the_store`.
