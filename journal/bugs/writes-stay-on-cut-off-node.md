# Writes, `get` and `get_revision` stayed on a node that was cut off

**Found by** independent tests of the interfaces and of recorded histories.

**How it showed.** Behind a TCP load balancer, 5 of 5 writes and `get` calls failed while two of three nodes were ready. With one
node cut off from the store, 7 of 24 `get_revision` calls failed after 30 s. A client with only `write_token` failed every write
once its one address had stopped.

**Cause.** Only searches replaced a connection to a refusing backend. One attempt of a write or `get_revision` could use the whole
timeout on a node that answered pings. Discovery presented `token` even if that was empty.

**Fix.**

- `BackendFailover` serves every method. A write does not wait for the replacement, since it repeats until its deadline anyway.
- A write of up to 256 KiB goes to a second node after 55% of its timeout, with the same request id. Unlike a search, it is not
  hedged when its node is only suspected: that takes 1 ms, and a pending duplicate turns a refusal into an unknown outcome.
- A node that has not read the log after half of the timeout of `get_revision` answers `UNAVAILABLE`. That also moves HTTP and gRPC
  callers, and a client whose only connection leads to that node.
- If only one token is set, all calls present it. If a node refuses `token`, one thread repeats the discovery with `write_token`.

**Not chosen.** Giving the first attempt of a write half of the timeout would also cover a load balancer, but a write that waits
for backpressure would lose its position in the leader's queue. Such a write moves once gRPC's keepalive has failed it, within 10 s.

**Cost.** Through a single node, `get_revision` needs a timeout of twice the store's latency. A client with a refused `token` has one more
connection to each node.

**Tests.** `test_write_failover.py`.
