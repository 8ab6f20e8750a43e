# The gRPC front end

## Problem

gRPC's own server cost 160-540 µs for a call with a 24 KB reply, on threads of its own. Under overload,
requests waited in its queue before their deadlines had started, where admission control could not see them.

| Option | Assessment |
| --- | --- |
| Completion queues, arenas and raw buffers | Not measured. They keep gRPC's threads, its queue and the wake-ups |
| A third port for searches | Every client would need a new address |
| nghttp2 on the native transport's connections | Chosen |

The first four bytes after TLS select the protocol, so both ports accept both. That also lets the
[Python client](python-client.md) keep its addresses. `Search` calls the native handler on the connection's
thread. Every other call, including health checks and reflection, is relayed to an in-process gRPC server.
An oversized request is now refused from its length prefix.

## Measurements

`benchmarks.front_ends`, 3M preset vectors on 20 reference nodes, memory-backed, one 32-core VM, three
alternating runs of 3 s. **The host was busy:** the VM's CPUs waited 5, 133 and 48 s during the runs of 034a1ee,
and 95, 98 and 72 s during those of 90a405c. The commits also differ in their indexes, with a recall of 0.91
and 0.94 on 20 queries, and in how a node forwards, so the gain of nghttp2 alone is not known.

| | 034a1ee | 90a405c |
| --- | --- | --- |
| Native saturation, queries/s | 19,347, 15,604, 15,127 | 16,260, 8,456, 14,809 |
| gRPC saturation | 16,989, 9,591, 13,075 | 14,836, 14,325, 14,480 |
| Native CPU, ms per query | 0.92, 1.07, 1.10 | 1.08, 1.52, 1.18 |
| gRPC CPU | 1.40, 1.77, 1.58 | 1.19, 1.29, 1.26 |
| gRPC offered twice its saturation: answers/s | 22,603, 4,420, 9,900 | 14,599, 9,520, 14,333 |
| Their mean latency in ms, from the scheduled send time | 1,152, 857, 407 | 42, 85, 9.6 |
| CPU per answer, ms | 1.77, 5.09, 2.61 | 1.33, 1.82, 1.39 |

gRPC reaches over 90% of the native rate. The goal of 1.6 times its earlier rate is missed, at 1.1: on this
machine gRPC's threads had spare cores, and it already reached 61-88% of the native rate. The goal of 8 ms
under overload is missed too; how much of that latency arose in the load generator was not measured.

With each node bound to one core, on an idle Zen 3 VM:

| | 034a1ee | 1fb07d5 |
| --- | --- | --- |
| Native saturation, queries/s | 23,184, 25,870, 27,470 | 25,624, 26,623, 23,025 |
| gRPC saturation | 16,513, 15,669, 16,448 | 23,062, 23,430, 20,259 |
| Native CPU, ms per query | 0.80, 0.75, 0.71 | 0.66, 0.64, 0.73 |
| gRPC CPU | 1.18, 1.22, 1.21 | 0.77, 0.76, 0.87 |

That is 1.40 times the earlier rate, and 88% to 90% of the native one. gRPC and forwarding add 0.12 ms instead of 0.47. The
goal of 1.6 would need all of the native rate, so the search now bounds it, not the front end.

## An empty header lost answers

The first version sent `grpc-message` with every status, empty for OK, which the protocol permits. In the fault
test, Python's gRPC client then returned OK without a response, when its deadline expired as the reply arrived.

| Calls with deadlines of 0.3-3 ms | Without a response |
| --- | --- |
| gRPC's own server | 0 of 37,773 |
| With the empty header | 539 of 37,584 |
| The same, with the trailers in a write of their own (a wrong guess) | 267 of 34,724 |
| Without the header | 0 of 63,643 |

## Connections

A node's two listeners share one limit, derived from the limit on descriptors. The last quarter needs the
cluster token: 39 other nodes of 96 threads open 3,744 connections. Without tokens every caller has that role.
A node with 96 threads answers a query on each of 10,000 TLS connections (`tests/test_security.py`).
