# A rolling restart while etcd is full failed every query

**Found by** an independent tester of the latest fixes (a model).

**Symptom.** Four nodes restarted one at a time with SIGTERM while etcd's quota was exhausted. The first three regained their
leases. The fourth got none within 10 s, and 24 of 24 queries were then refused. No answer was wrong.

**Cause.** `CatalogSync::SetPeers` connected only to the processes whose node records etcd showed, and
`CatalogReplica::ReceiveMessage` refused a message for another incarnation. A restarted node cannot write its record to a full
etcd, so nobody called it. After the last restart no process could be called, and every lease expired.

**Fix.** If etcd [shows an unrecorded restart](copy-votes-beside-unrecorded-restart.md), the others call the address and incarnation
that the cluster record names. Only the successor that votes without a record accepts such a message, and only without an echoed time, so
it gets no lease from it. Later requests name the incarnation of its response. Its messages also carry its node record, which query routing needs.
The rules for votes and quorums are unchanged.

Calling that address whenever a record is missing was rejected: a cluster that is restored from a backup into an empty etcd would call the original's nodes.

**Cost.** A node record in each sync message of such a process, until etcd has space.

**New addresses.** The cluster record has only the old ones, so the last node of such a rolling restart reached nobody. A node now calls the address that
a peer has announced, and saves it in its state directory for its own restart. The store was rejected as a meeting point, because nodes do not write to it.

**Remaining.** An upgrade from 0.3.0, or a simultaneous restart of all nodes with other addresses, still needs space in etcd.

**Tests.** `test_nodes_serve_after_a_rolling_restart`, `test_nodes_serve_after_a_rolling_restart_with_new_addresses` and `test_restarted_nodes_route_queries_to_each_other`.
