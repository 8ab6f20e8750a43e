# The repair of a served shard was throttled like a download

**Found by** the fleet fault test; an independent tester of request histories (a model) found the cause.

**Symptom.** Repairing 54 MB took 17 to 34 s while gRPC clients queried the node, and 1.3 s otherwise. A
second fault in that time failed queries.

**Cause.** Any query read limited all blocking transfers to 5% of a drive's time, and each also waited up to
25 ms for an idle drive.

**Fix.** The repair of a served shard gets 50% and does not wait for an idle drive. Queries on that node have
less drive time meanwhile. Forwarding every query away from a degraded entry node was rejected: the forward
has no local fallback, so a paused peer would fail queries that need no damaged list. The fleet fault test then
[passed on one machine](../fault-testing.md#in-23-network-namespaces).

Another tester (a model) noticed that a node which found the damage during its restart still used 5%, because it did
not serve the shard yet. Lists from before a restart now count as a repair too.

**Tests.** `DriveArrayTest.RepairIsNotLimitedToTheBackgroundShareOfASaturatedDrive` and
`RestartTest.DamageIsARepairBeforeTheShardIsServedButADownloadIsNot`.
