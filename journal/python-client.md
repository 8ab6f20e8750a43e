# The Python client

**Problem.** A k=3,000 answer has 6,000 numbers, and the client may add only 0.5 ms to a query.
Figures are from a 32-core machine with a load average of 60-75, Python 3.12 and protobuf 6.33.

## Binding the C++ client

Up to 0.2.0 the client used gRPC with failover logic of its own, which the later sections measure. It neither
routed nor hedged, so most of its queries were forwarded.

| Option | Assessment |
| --- | --- |
| Port routing and hedging to Python | A second dispatcher to keep equal |
| nanobind or pybind11 | Not built. The stable ABI of nanobind starts at Python 3.12, and the package supports 3.11 |
| Seven C functions through ctypes | Chosen. One 8 MB wheel for every interpreter; a request is a serialized message, so a new field needs no binding |

Results arrive in a queue with an eventfd, which a thread reads or an event loop polls, so the client's threads
never take the GIL. The wheel's libraries get a prefix on their file names and also on their symbols:
libstdc++ has 106 `STB_GNU_UNIQUE` symbols, which the loader shares even between private copies.

1,000 queries/s, in the runs of [grpc-front-end.md](grpc-front-end.md#measurements), whose host was busy:

| | 034a1ee | 90a405c |
| --- | --- | --- |
| The nodes' CPU per query, Python over C++ | 1.76, 1.82, 1.74 | 1.23, 1.07, 1.24 |
| Of 3,000 queries, those over 20 ms with a node paused | 5, 15, 8 | 9, 2, 13 |

Ten nodes with 300,000 vectors on a shared machine gave ratios of 0.97, 0.85 and 1.03, and forwarded 7 to 9 of
Python's 7,000 queries. Pauses were inconclusive there. Python missed 2 to 314 of 3,000, and at most one without
a pause. The C++ client missed none, in three runs that paused other nodes for less time. When both were
compared on the same nodes, the machine was so loaded that Python missed 31-52% even without a pause, and C++ 1-3%
with one.

Single pairs of runs gave 1.24, 1.36 and 0.88 at 1fb07d5, and the following runs with a paused node 1.09, 1.00 and 0.87. The
benchmark now alternates the clients. At 6d3c4b5 on reserved cores, C++ cost the nodes 1.18, 1.45 and 1.24 ms, and Python
1.18, 1.21 and 1.32. With a node paused, Python missed 0, 0, 2, 0 and 0 of 3,000 in five runs at these commits.

## Decoding one response

| Method | Time, best of 5 |
| --- | --- |
| `np.array(response.ids)`, and the same for distances | 907 µs |
| `np.fromiter` with a count | 371 µs |
| **Parse the two fields as `bytes`, then `np.frombuffer` and a copy** | **7 µs** |

The first two create a Python object per element. A packed array of fixed-width numbers has the same
wire encoding as a byte string, so the client derives a second message type from the generated
descriptor at import. The protos stay the only definition. This relies on the server writing each
array as one record, which protobuf's serializers do.

## Latency added

`python -m benchmarks.time_python_client` alternates with a C++ gRPC client, one query in flight. In five
rounds the median latency of Python was higher by 0.47, -0.05, 0.05, 0.28 and 0.19 ms, on 1.2-1.3 ms.
The Python process used 0.48-0.64 ms of CPU per query, including gRPC's own threads.

## Batches

3,000 queries at k=3,000, 8 in flight, three alternating runs:

| Method | Elapsed | CPU per query |
| --- | --- | --- |
| A thread pool that calls `search` | 2.15-2.26 s | 0.91-0.98 ms |
| **A window of gRPC futures** | **1.31-1.94 s** | **0.52-0.60 ms** |

The thread pool was the first version. The asyncio client needed 0.40 ms per query in a separate run.

## Generated modules

They are generated when the package is built, not committed. Committing them would save `pip` the
download of `grpcio-tools` when it installs from git (30 s against 12 s from the wheel, with
dependencies), but every change to a proto would then need a second, generated change.

## A silent node within a short timeout

A hedge needs a future for every call, and gRPC's synchronous API runs a thread for those, which would
cost part of the 0.5 ms. That was not measured. Instead an attempt gets half of the remaining time
whenever that is four times the mean latency, so a fast cluster fails over within 20 ms, and a slow or
overloaded one is not sent repeated attempts that cannot finish.
