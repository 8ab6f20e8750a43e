# `remove-node` trusted a shutdown in a restored etcd snapshot

**Found by** the developer of the catalog (a model), while fixing the same mistake in automatic evictions.

**Symptom.** One of two nodes shut down, etcd was saved, and the node started again while no controller led. It was then cut off,
and etcd returned to the snapshot. `remove-node` succeeded without `--force`, although the node kept its lease and could
answer without later denials.

**Cause.** Only the lost etcd recorded the restart, so the node's record still showed the shutdown of the earlier process.

**Fix.** As for an automatic eviction, a shutdown counts only if that process has answered the present leader. A restore of etcd ends
the term, so no successor's record can have been lost since. The record is now also read after the probe of the members, which
can take 4 s.

**Cost.** If the leader changes between the shutdown and `remove-node`, and the other members have no majority, the command needs
`--force`, and says why. A new leader has the same inputs in that case as after the restore.

**Test.** `test_remove_node_does_not_trust_a_shutdown_in_an_etcd_snapshot`.
