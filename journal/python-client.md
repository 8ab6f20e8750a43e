# The Python client

**Problem.** A k=3,000 answer has 6,000 numbers, and the client may add only 0.5 ms to a query.
Figures are from a 32-core machine with a load average of 60-75, Python 3.12 and protobuf 6.33.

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
