# Replicas counted as ready while they could not answer

**Found by** independent tests of the operator's tools and of the Kubernetes manifests (models).

**Symptoms.**

- `drain` succeeded while the new nodes were replaying 2,000 write calls, and every query failed for 5 to 7 s.
- Nodes that refused their only index as stale had `/readyz` at 200, and `status` showed `ready` without an error.
- With a damaged log object and restarted nodes, every query failed and all shard and write alerts were at 0.
- The same damage in one of two indexes failed the readiness probe of every node, which cut off the intact index.

**Cause.** There were five definitions of a ready replica. Placement, `status` and the metrics tested only the shard,
publication also the manifest, routing also the denylist, and the probe every index. None tested the age of the writes.

**Fix.** All use [one definition](../replica-readiness.md). A version whose log fails to load counts in
`flashvec_write_stale_versions`, and a version that no node reports no longer counts as having no lag.

**Result.** The first case had 0 failures among 2,112 queries.

**Cost.** `drain` now takes as long as the replay. It fails, with the node's error, if the new replica cannot read the log.
Each node checks the age of its writes every 50 ms. The query path is unchanged.

**Regressions.** An independent review of the fix (a model) found three rules for which the new definition was too strict:

| Symptom | Cause | Fix |
| --- | --- | --- |
| While the writes were stale, `rollback` switched to a version with a missing shard | It refuses only if the served version is available | A missing shard ranks below stale writes |
| A new replica could load its writes beyond `node.write_memory_mb` | Stale replicas counted as none, which exempts it | `HoldsShard` ignores their age |
| A standby version that no node could load blocked `drain` | It waited for replacements of replicas that did not answer either | Those leave at once. Otherwise the error names the version |

`RollbackToAMissingShardIsRefusedWhileTheServedVersionIsOnlyStale`, `AssignmentLacksAReplicaOnceNoHolderIsAvailable` and
`AStandbyVersionDelaysADrainOnlyIfTheDrainingNodeHasIt` show them.

**Tests.** `tests/test_readiness.py`, `ReadinessTrackerTest`, and
`ReconcilerTest.ADrainingNodeKeepsItsReplicasWhileTheOthersCannotAnswer`.
