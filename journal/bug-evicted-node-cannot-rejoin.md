# With two of three nodes running, an evicted one could not rejoin

**Found by** an independent tester of the catalog (a model).

**How it showed.** One node was evicted, a second died and the first returned. It refused all queries, and
`deny` failed.

**Cause.** Two members have the same write quorum as three, so the eviction gained nothing, and adding a
member then needed both.

**Fix.** An automatic eviction never leaves an even number of members. The node's replicas are replaced as
before.

**Tests.** `test_replaced_node_restores_the_majority_when_it_returns`.
