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

`client_benchmark` (removed by 6468928) sends a 128-d query and receives 24 KB over loopback. CPU is the sum of the caller,
one client thread and the servers. Two runs, on a 32-core VM with a load average of 80-100:

| | In flight | CPU µs per call | Calls/s |
| --- | --- | --- | --- |
| Plaintext | 1 | 70, 88 | 12,900, 8,900 |
| TLS 1.3 | 1 | 104, 76 | 9,100, 12,500 |
| Plaintext | 64 | 34, 26 | 28,700, 37,500 |
| TLS 1.3 | 64 | 57, 41 | 18,400, 23,400 |

With one call in flight, wake-ups dominate and the noise exceeds the difference. Under load, TLS adds
15-23 µs to a call.

## One TLS record per turn

The check of the guarantees offered eight nodes 2.5 times their saturation rate with a 100 ms timeout. They
answered 2% of that rate, and 7 s after the overload 65% of the queries still failed. A node's sockets held
3.9 MB of requests while it refused almost none ([fault-testing.md](fault-testing.md)). Admission
control had been tuned without TLS, and a closed loop hides the fault.

`asio::ssl::stream` completes one record per handler, and a client writes one record per request. So a
serving thread read one request per connection between two scans, and the others waited in the socket before
their timeouts had started. Writes were limited to 16 KiB per turn likewise.

| Option | Assessment |
| --- | --- |
| Read the stream synchronously until it would block | Fixes reads only, and may write inside a pending asynchronous write |
| Start the timeout at the kernel's receive time | Refuses stale requests, but misses those in the sender's buffer, and leaves the limit |
| Kernel TLS | Needs a kernel module and a fallback without it |
| OpenSSL on memory buffers | Chosen (43ff868). Both modes share one read and one write path |

One node with one thread and one TLS connection, 50,000 memory-backed vectors, k = 2,000, offered 14,000
queries/s for 4 s. It saturates at 2,300 to 4,200. The builds ran side by side on a loaded machine, and the
list cache held every list unless it was off.

| Answers/s | 20 ms timeout | 100 ms | 2 s |
| --- | --- | --- | --- |
| Before, cache off | 9 | 48 | 1,180 |
| After | 3,280 | 3,420 | 3,750 |
| Before, cache on | 8, 2, 10 | 73, 134, 127 | 1,790, 2,010, 2,160 |
| After | 1,830, 1,330, 1,930 | 1,930, 1,930, 1,870 | 3,450, 3,680, 3,250 |

The last row has [a second cause](admission-control.md#cached-lists-blocked-the-event-loop).

| `client_benchmark` with TLS, CPU µs per call, alternating | Before | After |
| --- | --- | --- |
| Eight idle cores, 1 in flight | 321, 387, 358 | 336, 326, 331 |
| 64 in flight | 158, 138, 157 | 70, 61, 49 |
| Two cores shared with a test suite, 1 in flight | 327, 241, 217 | 221, 217, 269 |
| 64 in flight | 101, 75, 89 | **133, 104, 122** |

Plaintext took 29 to 52 µs with 64 in flight. The last row's increase is not explained.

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
