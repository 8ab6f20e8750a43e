# Behind a load balancer, a client stayed on a node that refused every query

**Found by** a developer (a model), from the source.

**Symptom.** With one address that leads to several nodes, every query of a client failed with `UNAVAILABLE` once its node had
lost the serving lease.

**Cause.** Such a node keeps its connections open, and the client had no other address to try.

**Fix.** When a query has no other node left, `BackendFailover` opens a second connection to a refusing address and compares the
nodes' keys. If they differ, the new connection replaces the old one, whose pending calls continue, and the query is repeated.
Closing the old connection instead would fail the queries that a stopping node still finishes.

**Cost.** While all nodes refuse, each client thread opens up to 8 connections in 2 s, and some errors arrive that much later.

**Tests.** `tests/test_load_balancer.py` and `BackendFailoverTest`. Of the latter, one case fails without the failover, and two
without its limits on attempts and connections.
