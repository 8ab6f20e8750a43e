# Balancing queries over serving threads

## Problem

A connection belongs to one serving thread, and a query ran where it arrived. With 16 threads and
memory-backed drives, a closed loop kept 11 to 14.6 cores busy and reached 0.65 to 0.76 of 16 times the
one-thread rate. The client rotates over its connections, so the slowest thread collects the queue: its
p99.9 was 205 ms against a mean of 19 ms. And a client with one thread could use only one core of a node.

## Options

| Option | Assessment |
| --- | --- |
| The client picks its least loaded connection | Not built. It needs a connection for each serving thread, 96 for each server, and does nothing for gRPC |
| One queue for all threads, or work stealing | Not built. Every query would cross threads or take a lock, also on a balanced node |
| The receiving thread hands the query to a less busy one | Chosen |

Each thread publishes one counter, its unfinished queries. The receiver compares up to four siblings, and
hands a query over only if one has fewer than half as many. So a busy thread always uses an idle sibling
that it sees, and equally loaded threads rarely exchange anything. The answer returns through the
receiver, which owns the socket. Requests from other nodes stay on their connection's thread, because
each reply carries that thread's load.

## Result

One connection to a node with five threads kept 4.93 cores busy, where it was limited to one.

Three alternating rounds on an idle Zen 3 VM with memory-backed drives. The second commit also has the
changes of [node-roofline.md](node-roofline.md).

| 16 threads | `baseline` | 99ab323 |
| --- | --- | --- |
| `sift`, queries/s | 6,956, 5,712, 6,264 | 7,797, 7,609, 7,975 |
| `sift`, share of 16 x one thread | 0.68, 0.61, 0.64 | 0.77, 0.79, 0.74 |
| `text`, queries/s | 19,181, 15,824, 18,304 | 24,823, 21,814, 24,861 |
| `text`, share of 16 x one thread | 0.67, 0.59, 0.70 | 0.85, 0.70, 0.81 |
| Busy cores | 13.2 to 14.4 | 15.2 to 15.9 |
| `sift`, p99.9 in ms | 181 to 284 | 57 to 66 |

The goal of 0.85 is missed. What remains is CPU time per query, which is 16% to 39% higher with 16 threads.
Sixteen independent `scan_benchmark` processes slow down as much, from 908 µs to a mean of 1,120, or 0.81,
so the limit is probably the VM's shared cores, caches or memory.

The drives' statistics are behind one mutex for each drive, which was the first suspect for the rest. With
five threads, locking and unlocking took 4 µs of 1,061 per query, so it was left alone.

## Pinning and NUMA

500,000 preset vectors, unlimited memory-backed drives, 28 of 32 CPUs, three runs of 3 s on a busy host. The
generator had four connections to each node, so 24 of the 28 threads got their queries only from siblings.

| | Queries/s | CPU ms per query |
| --- | --- | --- |
| 28 nodes of one thread, each with all lists | 17,954, 33,549, 30,006 | 1.02, 0.78, 0.87 |
| 28 threads, each pinned to one CPU (90a405c) | 20,007, 20,366, 20,397 | 0.89, 0.88, 0.89 |
| 28 threads, not pinned | 20,705, 27,274, 17,469 | 0.88, 0.85, 0.92 |

Threads cost no more CPU per query than processes, but only 16 to 23 were busy, so the goal of 0.9 was missed.
Pinning gained
nothing and was removed. A thread is still bound to one NUMA node, from before its buffers are allocated, if the
node has at least half as many threads as CPUs. That gain is not measured.

## Balancing by work

The hardest 1% of `rec`'s queries read eight times the lists of the median, so counts say little. A thread refused a
query behind 16 ms of work while the node's mean latency was 4 ms. Each thread now publishes its admitted work plus
250 µs for each search, when a search starts and when it ends. The receiver compares eight siblings, and hands over
if one has half of its load, or 2 ms less. The parts were not timed separately.

`benchmarks.thread_scaling` on an idle Zen 3 VM at 1fb07d5, again with four connections:

| | Queries/s | CPU ms per query | Busy cores |
| --- | --- | --- | --- |
| 28 nodes of one thread | 50,232, 51,400, 49,949 | 0.53, 0.54, 0.54 | 26.3 to 27.3 |
| 28 threads | 54,196, 57,905, 54,443 | 0.47, 0.46, 0.48 | 25.3 to 26.7 |

The threads share one copy of the index in the L3 cache, which probably explains their lead. Too few connections was a
wrong guess: 25 threads answered 53,800 to 56,400 queries/s through four, and 55,700 to 58,500 through 25. One client
thread with its one connection reached 21,000.
