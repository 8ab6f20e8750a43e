# With two of three nodes running, an evicted one could not rejoin

**Found by** an independent tester of the catalog (a model).

**How it showed.** One node was evicted, a second died and the first returned. It refused all queries, and
`deny` failed.

**Cause.** Two members have the same write quorum as three, so the eviction gained nothing for changes, and adding a
member then needed both.

**Fix.** An automatic eviction never leaves an even number of members. The node's replicas are replaced as
before.

**Tests.** `test_replaced_node_restores_the_majority_when_it_returns`.

**Second attempt.** A tester of the fix (a model) showed that the retained dead member blocked all changes
once another node was retired. A drain now evicts it (`test_node_can_be_retired_after_another_was_lost`).

**Third attempt.** A second tester (a model) showed that the retained member still blocked changes if the other node was
removed without `drain`, which 0.3.0 allowed. A stopped node grants no lease, so `remove-node` now counts it towards the
quorum of a change that evicts both (`test_node_can_be_removed_without_drain_after_another_was_lost`).

**Cost.** A third tester (a model) showed that the read quorum stays 2. If the second node fails while there is no
leader, the last one refuses queries, where 0.3.0 served. By the argument below, the two cases exclude each other.

**Five nodes.** Members A to E shrink to A, B and C. Then B and C fail, D and E return, and changes are refused
although three of five run. No fix keeps the other guarantees:

1. Once D and E are replaced, B and C must keep serving if the controllers and then A fail.
2. B and C cannot tell that from a partition with A, D, E and the controller on the other side.
3. That side cannot tell the partition from the failure of B and C. If it acknowledged a denial, they would serve the id.

Never evicting gives up the first point: three permanent failures, however far apart, would block all changes, and stop
all queries at the next change of leader.

**Final design.** Queries outrank changes, so evictions are those of 0.3.0 again, and the last of three nodes serves.
Two rules cover what the argument leaves possible, for any number of nodes:

- A returned node serves without a vote, and acknowledgements wait for its lease.
- A majority of all nodes replaces members that are known to have stopped: they have shut down, or their process has
  exited on the leader's machine. A refused connection is no such evidence, since a firewall or proxy gives the same.

`test_two_evicted_nodes_of_five_serve_when_they_return`, `test_last_node_serves_without_a_controller_long_after_the_first_was_lost`
and the simulation show them. The simulation now calls the leader's own planning function. Its second fault mix evicts
nodes one after another, and finds the planted one-step change of members at seed 2 instead of 232.

A tester of that design (a model) had a running member evicted, which then served denied ids. It had restarted while etcd
was full, or before a snapshot was restored, so etcd showed only its predecessor's shutdown. A successor now deletes that
record from a full etcd before it votes, and a leader trusts only the stop of a process that has answered it
(`test_restarted_node_serves_while_etcd_is_full`, `AShutdownBeforeTheTermDoesNotCountTowardsAnEviction`).

**Open.** If the failed members stopped before the leader's term or are only silent, as when their machines are lost, changes need `remove-node --force`, as
in 0.3.0. That supplies the missing fact. `tests/test_known_issues_catalog.py` shows the case.
