# Replicas moved to nodes whose native port was blocked

**Found by** an independent tester who checked clients' histories (a model).

**Symptom.** Three nodes were added to three, behind a firewall that passed their gRPC port and dropped their native port. All six were
`ready`, replicas moved to the new ones, and after the next build 394 of 394 queries failed.

**Cause.** [Availability](bug-unreachable-replicas.md) depended on the leader's calls to the gRPC port. Shard requests use the native port.

**Fix.** Each node's sync messages list the nodes to which its first serving thread has had a connection within 5.5 s. The leader counts a node as
unavailable while more of the other running nodes lack that connection than have it. A node reports no missing connection in its first 5.5 s,
and one of 0.3.0 reports nothing. Calling the native port from the leader was rejected, because the documented firewall closes it to controllers.

**Cost.** An added or returning node is `ready` only after the others' next reports. Each sync message lists the node ids.

**Remaining.** A node that restarts with a blocked port can be `ready` until 5.5 s after its last connection. A port that is closed only
to clients is not detected.

**Test.** `test_added_nodes_with_an_unreachable_native_port_get_no_replica`.
