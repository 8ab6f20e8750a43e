# One queue for the node

This replaces the balancer of [thread-balancing.md](thread-balancing.md), and revises the admission of
[goodput.md](goodput.md).

## Problem

On `rec`, a node of 16 threads held the service level at half of its saturation rate, with a mean latency of 1.2 ms.
The median query reads 78 lists and the largest over 1,000. A query was bound to a thread on arrival, before its size
or that of the queries ahead of it was known. That thread refused it behind 55% of its timeout, so only 7% to 9% of
the refusals hit large queries, although one of those frees as much time as ten others.

## Design

| Question | Rule |
| --- | --- |
| Who starts a query? | The receiver if it has nothing to do, else the idle thread with the nearest index, else the first thread to become free |
| When is a thread free? | When it has no bytes in flight ahead of the query. If it would otherwise block on the drives or a peer, up to 16 ms of them. If less urgent work keeps it from blocking, up to 2 ms |
| What does a burst refuse? | A planned query whose reads cannot finish by 90% of its timeout; on arrival, one that would wait for 80% |
| What does a sustained overload refuse? | Any query that would wait for 10% of its timeout, on arrival and without planning. The credit that detects it is now the node's |
| How long is the wait? | The queries ahead times the measured interval between starts. The time per byte would omit planning and selection |

A prototype ran a fixed number of queries on each thread. One suits drives in memory, but leaves a thread idle while it
waits for a disk or a peer. Whether the event loop would block tells the two cases apart without a setting.

Threads are numbered by NUMA node, so the nearest idle one is usually local. A waiting query is only its request, so any
thread may take it. There is one mutex, which a thread skips if it has nothing to take. A queue for each NUMA node was
not built, and nothing was measured on more than 16 threads or on several NUMA nodes.

## The constants

The available cores varied by 2.4x in speed from minute to minute, so the constants come from a simulation around the real
`NodeQueue` and `AdmissionTicket`. It has `rec`'s list counts, 0.2 ms plus 5 µs per list, Zipf popularity, and two stalls
of 3 ms per second on each thread. Utilizations are the highest that hold the service level, for three seeds. A hard query
has over 700 lists.

| Variant | Utilization, 16 threads | One thread | At 110% on 16 threads: missed; of hard queries; mean ms |
| --- | --- | --- | --- |
| **Chosen: wait for up to 80%, and a long wait spends a quarter of its former credit** | 0.89, 0.89, 0.92 | 0.65, 0.68, 0.69 | 9.0%; 14%; 5.2 |
| Count a query's own reads 2.5 times | 0.91, 0.91, 0.94 | 0.62, 0.62, 0.63 | 8.2%; 21%; 5.6 |
| 1.5 times, as in all rows below | 0.91, 0.89, 0.94 | 0.68, 0.68, 0.67 | 8.9%; 16%; 5.4 |
| Wait for up to 55%, as before | 0.88, 0.88, 0.89 | 0.59, 0.61, 0.60 | 9.2%; 11%; 4.9 |
| 70% | 0.90, 0.89, 0.93 | 0.65, 0.68, 0.66 | 9.1%; 14%; 5.1 |
| 90% | 0.92, 0.90, 0.94 | 0.68, 0.69, 0.69 | 8.8%; 16%; 5.4 |
| A long wait spends its former credit | 0.89, 0.89, 0.92 | 0.68, 0.68, 0.67 | 9.3%; 12%; 4.6 |
| It spends none | 0.91, 0.89, 0.94 | 0.68, 0.68, 0.67 | 2.6%; **68%; 14.4** |

The last row is refusal by size alone. It misses least, but starves hard queries for as long as the overload lasts.
Overstating a query's reads gains about 0.02 on 16 threads, by refusing hard queries that would have finished, and was left out.
At 85% on 16 threads the chosen variant misses 0.02% of all queries and 0.2% of the hard ones.

## What failed

- A thread first counted as idle only while it slept. One that was installing a view was then passed over, and a burst stayed
  on its receiver. It now counts as idle until it has bytes in flight.
- Load reports first used the start interval, which is only an initial guess until queries have waited. They use the
  thread's mean query, as before.
- The first loop started a throttled batch scan before it took a waiting interactive query, and ran interactive queries one
  at a time beside a long batch scan. Both were found by reading.

## Result

`benchmarks.measure_node memory-goodput` on `rec`: 16 threads of an idle 32-core AMD VM, trials of 5 s, three alternating runs, each
version on its own index. The candidate is this change on top of f9e88b8, so it also has the other changes since 0.4.0.

| | 0.4.0 | Candidate |
| --- | --- | --- |
| Goodput | 6,499, 6,750, 6,417 | 14,748, 13,755, 14,259 |
| Saturation | 13,447, 13,993, 13,286 | 17,343, 14,956, 17,274 |
| Their ratio | 48%, 48%, 48% | 85%, 92%, 83% |
| CPU ms per query | 1.08, 1.01, 1.01 | 1.00, 1.06, 1.00 |
| Busy cores at the goodput | 7.0, 6.8, 6.4 | 14.7, 14.6, 14.2 |

The candidate also failed two trials below its goodput, at 11,292 and 13,042 queries/s, and held both on the search's repetition.
No trial of 60 s was run, and none on a disk or on 20 nodes.

## The remaining gap

At the goodput, 89% to 92% of the cores are busy, as in the simulation. A second whose popular queries are hard has up to 1.3 times
the mean work, and a queue of 20 ms cannot carry that into the next second, so it must be refused. The machine's own speed also
varied: the saturation rate differed by 16% between runs, and 16,812 queries/s had 10 misses in one trial and 1,188 in the next.
One thread reaches only about 68% in the simulation, since a few consecutive hard queries fill the whole timeout.

## Against the code before the change

Three alternating runs of e171783, shortly before the change, and the candidate, on one index in memory. The machine was shared, so
the runs vary widely. Trials took 10 s with four threads and 15 s on the reference node, and 2 s for saturation.

| Node | Offered queries/s | Before | After |
| --- | --- | --- | --- |
| Four threads | Closed loop: answers/s | 985, 2820, 3395 | 1642, 3932, 3169 |
| Four threads | 2,400: missed | 68.903%, 23.245%, 0.346% | 49.198%, 1.678%, 0.046% |
| Four threads | 3,200: missed | 67.974%, 36.008%, 10.255% | 52.930%, 2.660%, 0.581% |
| Four threads | 12,000: answers/s (mean ms) | 662 (12.6), 3230 (7.1), 1722 (10.1) | 2200 (6.8), 4445 (4.4), 3494 (5.2) |
| Reference | Closed loop: answers/s | 686, 772, 759 | 641, 632, 528 |
| Reference | 350: missed | 2.216%, 3.123%, 4.081% | 1.051%, 2.032%, 6.274% |
| Reference | 550: missed | 12.466%, 6.648%, 16.983% | 8.690%, 9.587%, 10.504% |
| Reference | 2,400: answers/s (mean ms) | 862 (5.0), 738 (5.5), 591 (7.5) | 707 (4.7), 666 (4.9), 735 (4.6) |

The reference node's lower closed-loop rate did not repeat. With the changes of [query-cpu.md](query-cpu.md), it answered 1,284, 1,117 and
1,114 queries/s on one index in memory, against 1,197, 1,114 and 981 for 0.4.0. Both kept the core 93% to 98% busy, so the rate follows the
core's speed. On a disk, the median was 3% below that of 0.4.0.

## 96 threads

`node_queue_benchmark` passes empty queries through a queue in which 1,600 wait, as they would for 16 ms on a server. An arrival counted
the queries ahead of it under the mutex, in linear time. It now counts those behind it. With 96 threads on 20 shared cores, three alternating
runs went from 254,000 to 287,000 queries/s to 437,000 to 518,000. A server's share of the target is 38,500. No machine with several NUMA nodes
was available. A thread's buffers and heap are on its own node, but routing data is wherever its loader ran.

## Trials of 60 s

Two VMs of the same type disagreed, with the training of c8e27e6d on `rec` and 16 threads.

| | Saturation | Misses in 60 s, by rate |
| --- | --- | --- |
| A VM whose CPUs waited 36 s for the host during the build and the search | 19,465 | 12,856: 211. 14,485: 1,744. 15,660: 1,207. 16,484: 1,493 |
| One that waited 0.6 s | 20,678 | 15,000: 1. 16,000: 320 |

The first guess was that seconds with a popular hard query exhaust the queue's credit, so that small queries are refused too. But the
first VM's misses do not grow with the rate, and each count equals about 0.1 s of requests, so stalls of the host are the likelier cause.
On the second, the worst seconds had 1.2 to 1.3 times the mean work. They cost at most 47 misses, of queries with 660 to 1,024 lists, as designed.
The other 255 came in the first 0.3 s of the run, at every size. That was not traced, and it alone would fail a trial of under 16 s.

Running identical waiting queries on one thread, to share their reads, was not built. By calculation two hard ones would not fit in the timeout.

## Against 0.4.0, at 3b2bc004

Three alternating searches on `rec` with 16 threads and trials of 3 s. This Zen 3 VM took about 1.5 times the CPU time of the earlier ones.

| | 0.4.0 | 3b2bc004 |
| --- | --- | --- |
| Goodput | 2,033, 1,689, 2,216 | 11,610, 11,182, 12,016 |
| Saturation | 11,850, 11,274, 10,901 | 13,068, 12,655, 12,316 |
| MB | 1.00, 1.02, 1.04 | 0.98, 1.02, 1.02 |
| Misses in 60 s | Not run | 1,366 at 11,610, which fails; 555 at 10,800 |

The medians differ by 5.7x, but 0.4.0 reaches only 18% of its saturation rate here, against 24% to 48% on faster VMs. The saturation rate
gains 12% at equal bytes. The preset at 10M was built but not served: its gate reads 49.7 / 90.3 at k = 1,000 / 3,000, against 35.5 / 81.0 with 0.4.0.

**Twenty nodes looked like a regression.** Before 0.3.0, `rec` had a goodput of 8,500 and a closed loop of 14,200 there, and the preset 26,300 and 35,600.

| | Nodes per query | CPU ms | Closed loop | Goodput |
| --- | --- | --- | --- | --- |
| 6d763a2c with the search for scales, on a VM with host stalls | 3.3 | 2.2 | 7,830, 8,885 | 3,004 |
| 3b2bc004, on the slow VM | 2.1 | 2.2 | 8,895, 7,554 | 3,732 |

At 70% of that goodput the cores are 37% busy, and the misses are timeouts of
queries with 512 lists or more, or of ones that no run answered. Beside a batch job they reach 0.36%. [Later runs](shard-fan-out.md#twenty-nodes-against-040) traced them, and found 0.4.0 to be worse.

## The rules in detail

These are the rules of release 0.5.0.

| Priority | Order | Refused |
| --- | --- | --- |
| Interactive | Before every batch query, of any index | Before its reads, if they could not finish in time. At once, if it would wait for 80% of its timeout; under sustained overload, for 10% or two mean service times |
| Batch | Uses most of the capacity that is left | If it would wait for half of its timeout, or behind 1,024 others for each serving thread |

During an overload, a node serves the other indexes before the busiest ones, and refuses the queries of those.

| Mechanism | Rule | Code |
| --- | --- | --- |
| Dispatcher | Sends a call to the healthiest and least loaded replica, and to another if that one fails, refuses or has used 55% of the timeout. This adds at most 10% to the load. While many calls time out without a stall of the caller, a congestion window limits new ones | `dispatch/dispatcher.cc` |
| Failure detector | A node that owes an answer and ignores a ping is avoided until it sends a byte | `dispatch/endpoint.cc` |
| Node queue | Free threads take queries in the order of priority and deadline. A query is refused on arrival if it would wait for 80% of its timeout. Sustained waits and refusals lower that share to 10%, or two service times. During an overload, indexes with less than 3/4 of the busiest one's work go first. Every reply carries the load | `dispatch/node_queue.cc` |
| Admission queue | Orders a thread's queries and its scans for other nodes in the same way, and limits their bytes in flight to 16 ms of work. Once a query has chosen its lists, it is refused if their reads cannot finish | `dispatch/admission_queue.cc` |
| Stalled drives | After a read has taken 5 ms, callers avoid the node, and its scans also go to another replica, for 4 to 512 ms | `serve/shard/stall_detector.cc` |
| Damaged list | Fetched from another replica for this query, and rewritten from the store | `serve/shard/shard_searcher.cc` |
