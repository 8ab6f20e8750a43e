# The load generator

**Problem.** Goodput is defined by the 99.9th percentile under open-loop load. A generator that waits
for answers, drops samples or scores recall on its sending threads would distort exactly that figure.

| Decision | Alternative | Reason |
| --- | --- | --- |
| Record every request, 56 bytes each | An HDR histogram per thread | Exact percentiles, and a timeline at any interval after the run. A minute at 30,000 queries/s is about 100 MB. |
| Keep the first answer of each query, and score after the run | Score each answer in its callback | A callback would look up 3,000 ids while other replies wait. Each distinct query counts once anyway. |
| An affine permutation of the ranks, seeded by the second | A shuffled table per second | Threads need no shared state, and memory does not grow with the run. |
| Bisect with 6 s trials, repeat a failed one, confirm for 60 s | Bisect with 60 s trials | One stall of the machine fails a trial, and bisection never returns to the range above it. Only a full-length run is reported. |

## Cost

On a 32-core machine with a load average of 60-75, one 5 s run each, against two nodes with three
threads:

| Load | Generator CPU per request | Answered |
| --- | --- | --- |
| 30,000 queries/s, k=100, native, 3 threads | 37 µs | All 149,492 |
| 5,000 queries/s, k=1,000-3,000, native, 1 thread | 69 µs | 98% |
| 3,000 queries/s, k=1,000-3,000, gRPC | 268 µs | All |

## A wrong default

The generator first defaulted to one thread. At 30,000 queries/s, 37% of the requests were then
refused although the generator used only 0.7 cores: a client thread has one connection to each node,
and a node serves a connection on one thread, so four of the six serving threads were idle. The second
row above has the same cause. The default is now the largest thread count of any node.

## Several machines

One VM's tunnel carried about 5,000 queries/s, so 40 nodes need several generators. Their reports cannot be
combined: percentiles do not average, and each generator divides the CPU time of all nodes by its own answers.

| Option | Verdict |
| --- | --- |
| A histogram in each JSON report | Approximate percentiles, no common timeline, and a second implementation of the summary |
| One generator that drives the others over RPC | A new service, with its own authentication and failures |
| Each saves its requests, and `bench-merge` summarizes their union | Chosen. The same code as for one run, at about 35 bytes per request |

A generator that is not ready at `--start-time` fails instead of starting late, and `bench-merge` refuses runs
that start or end more than 5% of their length apart. Either would otherwise report a rate that the cluster
never served.

## What `bench` scores

Without `--groundtruth`, `bench` searches the stored vectors exactly for the first 1,000 queries
(`--recall-queries`). A version of an earlier release needs its unchanged input instead. The ground truth omits denied
ids, which are read from the store, and is obtained again after a run in which they change. Only answers of the version selected at the start are scored, and a run
that only another version answers fails. `--timeline` and `--request-log` write CSV files by interval and by request.
A `--groundtruth` file needs k neighbors that are not denied, or all that match `--filter`. Measure costs with the list cache off.

With `--control`, the client, rate, routing and reply size are the same, but the nodes reply without searching.
The misses of such a run are those of the network and the machines.

On any index with writes, `bench` reads the write log from the store and keeps the written rows in memory, so recall includes the writes of other clients.
Compactions may happen during the run, but a denial or a build from new files fails it. `bench-merge` omits the fields on writes.
