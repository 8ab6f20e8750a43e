# A cluster on new hosts refuses the nodes that start late

**Found by** an independent tester of the fixes (a model).

**Symptom.** A stopped cluster is restored on new hosts with an empty etcd. With an even node count, the half that
starts after the controller has restored the catalog stays out, and changes are refused.

**Cause.** Since cb60711 the cluster record names each member's process. It does not show their shutdown, because
the controller stopped too. Half of the nodes restore that record, but a process on another host needs a majority.

**Fix.** A node records its shutdown in its state directory, so its successor [takes the vote](replaced-node-serves.md)
on any host and in any order. After a crash the nodes serve without a vote.

**Cost.** Changes then need `remove-node --force`, because the old hosts may only be cut off.

**Test.** `test_late_node_joins_a_cluster_that_has_moved_to_new_hosts`.
`KnownIssueChangesNeedForceAfterACrashedMajorityHasMoved` shows the cost.
