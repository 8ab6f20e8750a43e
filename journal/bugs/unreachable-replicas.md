# Replicas counted as ready on nodes that could not serve

**Found by** two independent testers of the operator's tools (models).

**How it showed.** After unreachable nodes were added, the next build failed every query. After a restore of
etcd, live replicas were given up for a removed node. A member with a wrong certificate was `ready`, so a
rolling renewal ended in an outage.

**Cause.** A node counted as available if it had its own lease in etcd.

**Fix.** `Catalog::IsNodeAvailable` also requires membership, a serving lease and, in the leader, a recent
answer from that very process. `status` shows a node that does not answer as `down`, with its address. Nodes
of format 2 are never members, and count as before.

**Tests.** `tests/test_node_availability.py` and `NodeAvailabilityTest`.
