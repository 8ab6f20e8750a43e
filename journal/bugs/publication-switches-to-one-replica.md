# A publication moved all queries to one replica

**Found by** independent testers of request histories and of the operator's tools (models).

**Symptom.** With the store killed after the first of six nodes had loaded a version, `publish` succeeded, and about half of the
queries were refused. Without a fault, an added node had no queries, loaded in 3 s, and soon served alone: 133 of 427 queries were refused.

**Cause.** The straggler timeout began with the first replica of each shard, so a healthy majority counted as stragglers. A canary or
standby version, and one that most nodes had failed to load, did not wait at all.

**Fix.** The timeout begins, or the pointer moves, only when a single node or a minority is unfinished. That condition does not apply to
a first version, to the loading of a canary, or to a version that is ready on as many nodes as the served one. The publication is refused if
all unfinished nodes have failed persistently, or after 40 times the timeout: nodes report no progress, and throttled loading takes 20 times as long.
An independent tester of the fix (a model) showed that two short pauses of an unfinished node let the timeout expire, so it now restarts when that node returns.

In one run each, the outage then had no refused query, and the publication finished once the store had returned. With the added node,
the pointer moved with 4 of 4 replicas; 3 of 17,868 queries were refused, none near the switch.

**Cost.** Such a publication takes longer: 55 s with the added node. A stuck minority is still left behind, so the remaining nodes need the
capacity for all queries, as after a failure.

**Two ways past the wait.** Another tester (a model) found them while half of the nodes could not reach the store.

- A `drain` assigned further replicas of the served version, so nodes that still served it counted as unready. A node now
  counts if it has any ready replica of it.
- A short pause of the unfinished nodes moved the pointer at once. While a node that the publication has waited for is
  down, the straggler timeout now applies, also to a canary or standby version.

**A single replica.** A shard whose other replica was on a straggler was published with one. Unless the served version has
such a shard too, that replica now moves to a finished node first, and the switch waits for it for one more straggler timeout.
If no node can take it, as with one of two nodes, the version is still published: a refusal would let one node stop all
compactions, and so all writes.

**Tests.** `LoadedMajorityTest` and `ReconcilerTest.TheShardsOfAStragglerGetASecondReplicaBeforeTheSwitch`.
