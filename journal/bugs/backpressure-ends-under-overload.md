# Backpressure ended under overload

**Found by** an independent test at the limits, and one of leader changes (models).

**How it showed.** With large calls, after a node's pause, or with 24 written indexes, nodes fell over 10 s behind and refused
every query. The acknowledged rows took twice `node.write_memory_mb`. A new leader accepted writes beyond it in 5 of 11 rounds.

**Cause.** Only the node computed a backlog: from a bounded cache, for each index alone, and only while it was fresh. Its budget
counted applied writes only. No report meant no limit.

**Fix.** The leader keeps [its own account](../write-admission.md) of the writes that each node has not applied, over all indexes,
and admits nothing without a report. Its queue has one limit for all indexes.

**Cost.** Each node sends 2 reports a second, and up to 50 during writes. A bulk load stalls for up to 3 s when a node dies, and
runs at a quarter of a node's speed while that catches up. A call that takes over 0.2 s to apply no longer overlaps with the next.

**Tests.** `WriteAccountTest`, `LogServiceTest.ANewLeaderAdmitsNoWriteWithoutALoadReport`, `test_concurrent_writes_to_several_indexes_stay_within_the_budget`.
