# Routing in the client

## Problem

With overlapping shards a query's home answers it alone, but only if the query arrives there. Any
other node needs two round trips to the home, and on VMs with a 2.4 ms round trip that alone breaks
the service level. Forwarding from the entry node had already lost to the plain protocol
([query-protocol.md](query-protocol.md)), so the client has to find the home.

## The table

This section describes 0.2.0; [home-table.md](home-table.md) has the table that replaced the router.

The home is a function of the query, the router and the shards, so the client holds the same
`Router` and `ShardMap` as a node and runs the same code.

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| Source | Any node, with the query token | The object store: applications have no credentials for it |
| Bytes on the node | Serialized on demand by a separate thread, kept for 10 s | Kept from the load: doubles the router's RAM on every node, always |
| Many clients at once | Each node sends one 128 KiB chunk per 4 ms, on the client's separate connection | Pacing in the client cannot bound the sum |
| A new version | The placement lists staged and standby versions too, so their tables are loaded before the switch | Loading after the switch misroutes every query for the download, at up to three times the CPU |
| Placement changes | Polled every 500 ms, and at once after an answer from another version | A push needs state for each client on the nodes |
| Addresses | Only configured ones; each connection asks its node for a key | Advertised addresses may be unreachable behind NAT or missing from a certificate, and would let a node direct the token elsewhere. The price: a new node gets no direct queries until it is configured |

None of these alternatives was built.

## Choosing a replica, and hedging

The cost of a node is (mean latency + reported backlog) × (1 + pending requests). The first version
also counted the client's requests of the last 50 ms, on the guess that feedback is too sparse: a
thread that sends 4,000 queries/s hears from each of 40 nodes only every 10 ms.

40 two-core VMs, 10M vectors, list cache off, 8,000 queries/s from four generators, a 20 ms timeout.
The queries were chosen so that 89% need one node. Consecutive runs of 6 s, while a build loaded the
same hosts:

| Client | Missed | Mean, ms | p99, ms | Attempts per query |
| --- | --- | --- | --- | --- |
| First version | 0.10% | 5.2 | 13.7 | 1.040 |
| Random replica | 0.20% | 5.3 | 15.3 | 1.047 |
| Fewest pending requests | 0.04% | 5.1 | 12.9 | 1.039 |
| Latency squared | 0.09% | 4.9 | 13.0 | 1.040 |
| No hedges or retries | 0.22% | 5.0 | 13.8 | 1.000 |
| No pings | 0.01% | 4.6 | 11.3 | 1.035 |
| Without the recent requests | 0.11% | 5.1 | 14.3 | 1.045 |
| First version again | 0.33% | 5.4 | 16.9 | 1.051 |

The first and last rows show that consecutive runs cannot rank these variants. A throwaway queueing
simulation did: a ring of 40 nodes with one dead, 1.4 ms per query, a 2.7 ms round trip, one node in
five stalling for a tenth of the time, Zipf(0.9), eight clients, 120 to 240 s. Share missed:

| Simulated variant | 9,000 queries/s | 12,000 | 15,600 |
| --- | --- | --- | --- |
| **Latency, backlog and pending requests** | 0.017% | 0.085% | 0.38% |
| Also the recent requests | 0.015% | 0.092% | 0.38% |
| Latency squared | 0.013% | 0.092% | 0.38% |
| Without the backlog | 0.012% | 0.092% | 0.40% |
| Fewest pending requests | 0.022% | 0.12% | 0.59% |
| Random replica | 0.041% | 0.24% | 1.08% |
| No hedges or retries | 0.24% | 0.35% | 0.64% |
| 200 clients | 0.027% | 0.13% | 0.57% |
| No stalling nodes | 0.009% | 0.049% | 0.24% |
| Uniform popularity | 0.001% | 0.003% | 0.027% |
| Three replicas | 0.001% | 0.004% | 0.020% |

The guess was wrong, and the term was removed. Hedging decides at low load and the choice of replica at
high load. What remains is the most popular query, 4.5% of all, on two nodes or on one: no choice
between them helps, only further nodes do. The choice of the home now spreads one query over several
shards ([shard-overlap.md](shard-overlap.md)), and cache replicas add more ([hot-spots.md](hot-spots.md)).

**Pings caused false alarms.** The first version took a node for silent once a ping was later than 1.5
times the mean, hedged all of its queries, and preferred any other node to it. With a 200 ms timeout
and a mean latency of 13 ms, where no query should be hedged, it made 1.100 attempts per query: the
whole budget. Now a late node only yields to another replica, a query is hedged only after three mean
latencies or 35% of its timeout, and a node without the shard is used only after 30 ms of silence.

**Hedges that cannot finish.** Near saturation the hedge delay rose to its limit of 13 ms, and the
client still spent 10% more load on attempts with 7 ms left and a mean latency of 10 ms. A hedge now
needs a replica whose mean latency fits into the remaining time.

On 100M vectors with drive files on the VMs' disks, that rule was too strict: 80% of the missed
queries were never hedged, with three quarters of the budget unused. A hedge now accepts a replica
whose mean latency is up to twice the remaining time. In the simulation, with unequal queries and slow
nodes added, dropping the condition changes nothing (0.36% missed against 0.40%), while hedging at
half of the timeout at the latest exhausts the budget under load (2.0% against 1.3%). On 10 VMs at
4,000 queries/s, two generators ran the two rules at the same time and swapped them for four runs:
0.08, 1.17, 0.25 and 0.07% missed with the lenient rule, and 0.23, 0.29, 0.23 and 0.07% with the strict
one. No gain was measured.

## The rules in detail

These are the rules of release 0.5.0.

The client reads the placement twice a second, and loads the table of a new version before its publication. `max_routing_table_bytes`, 256 MiB by
default, limits the table of each version; the queries of a larger one go to any node.

Among the replicas, and the cache replicas of a hot region, it prefers
the node with the lower latency, backlog and number of pending requests.

| Event | Reaction |
| --- | --- |
| The connection fails | The query is repeated at once. If no other node is connected, it waits for a reconnection: during the first second of the outage, and for at most half of its timeout |
| No answer after 55% of the timeout | A hedge goes to another replica, if one is expected to answer in time |
| A node that owes an answer ignores a ping | It gets no queries until it responds, and its pending ones are hedged |
| `RESOURCE_EXHAUSTED` | A retry goes to another replica, on the same condition |
| `UNAVAILABLE` | The query goes to another node. Until this one answers again, it gets one query after 100 ms, and then at intervals that double up to 2 s |
| `UNAVAILABLE` from every node that was tried | The client opens further connections to their addresses, at most 8 in 2 s on each thread. If one leads to another node, as behind a TCP load balancer, it replaces the old connection and the query is repeated |
| Stalled drives | The node is avoided for 100 ms |

Except after a failed connection, or half of the timeout on a node that has failed or replied `UNAVAILABLE`,
these attempts add at most 10% to the load. A query reaches at most three nodes, or eight with those that are paused or
refuse every query.
While hundreds of its queries time out and few are answered, the client refuses the excess itself with
`RESOURCE_EXHAUSTED`. Timeouts during a stall of its own process, or on a failed or silent node, do not count.
