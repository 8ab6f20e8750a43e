# Replicas move to nodes whose native port is blocked

**Found by** an independent tester who checked clients' histories (a model).

**Symptom.** Three nodes were added to three, behind a firewall that passed their gRPC port and dropped their native port. All six were
`ready`, replicas moved to the new ones, and after the next build 394 of 394 queries failed.

**Cause.** [Availability](unreachable-replicas.md) depends on the leader's calls to the gRPC port. Shard requests use the native port.
The leader cannot test that one, because the documented firewall closes it to controllers.

**Tried and reverted (9bd8bad).** Each node reported its native connections, and a node was unavailable while most others lacked one to it. That fixed this
case, but an independent tester of the fix (a model) showed that a vote cannot tell which side of a partition the clients reach:

- An even split between the nodes marked all of them down, and publications were refused.
- During an upgrade, one cut-off node outvoted those of 0.3.0 and received every replica, so 242 of 242 queries failed.
- Faulty added nodes outvoted the healthy ones if they were as many.

Partitions are more common than this firewall error, so the bug is **open**.

**Test.** The expected failure `test_added_nodes_with_an_unreachable_native_port_get_no_replica`.
