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

**Fix.** The test is made once for each process, which removes partitions from the question. A starting node asks its available
peers over gRPC to connect to its native address. It is unavailable while more have failed than succeeded, and `status` shows it as
`loading` with their error. Once half have connected, the result is final. This differs from the vote in three ways:

- A later partition changes nothing, and a peer that does not answer is no evidence.
- Nodes of earlier releases are not asked.
- A node that is new to the cluster is unavailable until the first answers, for at most 5 s. Added nodes thus have no say about
  the others until they have passed themselves.

The error goes into `catalog_error`, which controllers of earlier releases also obey.

**Remaining.** A port that is blocked while its node runs is found only at the next restart. Until then, queries go to the other replicas.

**Cost.** A starting node makes one call to each peer, and each peer opens one connection.

**Tests.** `test_added_nodes_with_an_unreachable_native_port_get_no_replica` and `ReachabilityTest`.
