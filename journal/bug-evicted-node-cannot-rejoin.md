# With two of three nodes running, an evicted one could not rejoin

**Found by** an independent tester of the catalog (a model).

**How it showed.** One node was evicted, a second died and the first returned. It refused all queries, and
`deny` failed.

**Cause.** Two members have the same write quorum as three, so the eviction gained nothing, and adding a
member then needed both.

**Fix.** An automatic eviction never leaves an even number of members. The node's replicas are replaced as
before.

**Tests.** `test_replaced_node_restores_the_majority_when_it_returns`.

**Second attempt.** A tester of the fix (a model) showed that the retained dead member blocked all changes
once another node was retired. A drain now evicts it (`test_node_can_be_retired_after_another_was_lost`).
Still open: five members shrink to three, and the two evicted nodes then cannot outvote two of those. Both
sets cannot be quorums, because they are disjoint. Never evicting would instead let lost nodes accumulate
until no change succeeds. `tests/test_known_issues_catalog.py` shows it.

A second tester (a model) showed that the retained member still blocks changes if the other node is removed without
`drain`, which 0.3.0 allowed. That case has no test yet.
