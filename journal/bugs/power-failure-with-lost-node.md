# Two of three nodes answered no query after a power failure

**Found by** the design of the rule for clones, and shown by an independent test of the recorded bugs (a model).

**How it showed.** All processes were killed, and two of three nodes restarted with a new boot id. Every query was refused until `remove-node --force`.

**Cause.** Each quorum ignores one vote from a new boot, also the one that recovers the catalog.

**Fix.** [The store and any majority](../cloned-nodes.md#serving-on-a-majority) recover the catalog, because a change that the store lacks now needs one node more than a read quorum.

**Cost.** With an odd number of members, the smallest majority acknowledges no change while the store is down, full or an unadopted backup.

**Tests.** `test_two_of_three_nodes_serve_after_a_power_failure_and_vote_once_forced`, `AfterAPowerFailureAMajorityServesAndChangesNeedOneMoreNode`,
`AnOldCloneHidesNoChangeThatEtcdAndTheStoreAlsoLack`.
