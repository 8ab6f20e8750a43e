# A change of leader during an outage of the store stopped queries

**Found by** the design of the write log, and shown by an independent test of the recorded bugs (a model).

**How it showed.** About 8 s after a controller restarted without the store, every query of an index with writes was
refused, although all nodes had every write.

**Cause.** Only a read of the store could prove a log's head to a new leader.

**Fix.** Each node reports the revisions that it has acknowledged. Until the leader has read a log, the
[reports of all nodes](../write-log.md#freshness) prove its head.

**Cost.** The node id and two times in each poll. With a node down, or of release 0.5.0, the queries are still refused.

**Tests.** `TwoNodeLogTest`, `test_nodes_serve_through_a_change_of_leader_without_the_store`.
