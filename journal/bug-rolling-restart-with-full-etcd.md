# A rolling restart while etcd is full fails every query

**State:** open.

**Found by** an independent tester of the latest fixes (a model).

**Symptom.** Four nodes restart one at a time with SIGTERM while etcd's quota is exhausted. The first three regain their
leases. The fourth gets none within 10 s, and 24 of 24 queries are then refused. No answer is wrong.

**Cause, from reading the code.** `CatalogSync::SetPeers` connects only to the processes whose node records etcd shows, and
`CatalogReplica::ReceiveMessage` refuses a message for another incarnation. A restarted node cannot write its record to a full
etcd, so neither the leader nor a peer calls it. It renews its lease by calling the nodes that have not restarted. After the
last restart no process can be called, and every lease expires. Keeping the predecessors' records would not help, because
they name the old incarnations.

**Options.** Neither was implemented.

- Call the address that the cluster record names, and accept any incarnation there. The incarnation check is what separates
  a cluster from a copy that was restored from its snapshot, so this needs a proof of succession in the sync message.
- Distribute node records in sync messages. Query routing needs them too, because they list each node's shards.

Both change the protocol, and the simulation does not model a full etcd, so it could not check them.

**Workaround.** Free etcd's space and disarm its alarm before restarting nodes.

**Test.** `test_nodes_serve_after_a_rolling_restart` in `tests/test_known_issues_full_etcd.py` is an expected failure.
