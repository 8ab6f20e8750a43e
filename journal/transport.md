# The native transport and the C++ client

## Problem

A query makes up to two calls to each of about five shards, within 1.5 ms of CPU in all. Measured
before this work, a call with a 24 KB reply cost a gRPC server 160-540 µs and a plain TCP server 43 µs.
So nodes and the C++ client use framed protobuf on persistent connections, and gRPC stays for
everything else.

## Design

- One connection belongs to one event loop, so a call takes no lock and crosses no thread.
- A message is serialized straight into the connection's output buffer and parsed in its input buffer.
- The first frame of a burst is written at once, and the rest share one write. Deferring every write to
  the end of the handler would save that one system call, but a coordinator scans its own shard in the
  same handler, and the other shards would start that much later.
- Every reply carries the node's backlog, so choosing a replica needs no extra message.

`client_benchmark` sends a 128-d query and receives 24 KB over loopback. CPU is the sum of the caller,
one client thread and the servers. Two runs, on a 32-core VM with a load average of 80-100:

| | In flight | CPU µs per call | Calls/s |
| --- | --- | --- | --- |
| Plaintext | 1 | 70, 88 | 12,900, 8,900 |
| TLS 1.3 | 1 | 104, 76 | 9,100, 12,500 |
| Plaintext | 64 | 34, 26 | 28,700, 37,500 |
| TLS 1.3 | 64 | 57, 41 | 18,400, 23,400 |

With one call in flight, wake-ups dominate and the noise exceeds the difference. Under load, TLS adds
15-23 µs to a call.

## Detecting a dead node

A killed process resets its connections, which fails its calls at once. A paused or partitioned node
sends nothing, and a slow query looks the same. Hedging on elapsed time would duplicate exactly the
expensive queries, so the client asks instead: after 3 ms of silence it pings the node's event loop, and
only if the ping is unanswered for 3 ms more (or three times the usual ping latency) does it send that
node's queries elsewhere. The original calls stay pending, so a wrong suspicion costs only the duplicate.

| Event | Repeated | Budget |
| --- | --- | --- |
| The connection fails | Yes, on up to 3 nodes | None: the first attempt no longer loads any node |
| Ping overdue, or `UNAVAILABLE` | Yes | 10% of queries, with a reserve of 256 |
| `RESOURCE_EXHAUSTED` | No | |

The server answers a cancellation with a pong. Without that, a client that cancels its only call could
not tell a healthy idle node from a paused one.

## gRPC buffers oversized requests

The test for oversized input assumed that `SetMaxReceiveMessageSize` refuses a request from its length
prefix. It does not: gRPC 1.78 receives the whole message first, also from a caller without a token.

| Resource quota | Request | Growth of the node's peak memory |
| --- | --- | --- |
| 512 MiB | 256 MiB | 402 MB |
| 128 MiB | 1 GiB | 214 MB |

The quota is therefore the real bound, and is now 128 MiB. Request compression is disabled for the same
reason. The native listener refuses from the 20-byte header; its peak memory grew by less than 0.1 MB.
