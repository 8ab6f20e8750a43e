# The CPU time of a query

This continues [node-roofline.md](node-roofline.md).

## Problem

With the [node queue](node-queue.md), goodput is about 85% of saturation, so further gains need less CPU time. The goal
was 0.7 times that of 0.4.0 at equal bytes. **The result is 0.88**, and 0.79 in user space.

## Method

Two nodes with the same `rec` index (127 lists, 97 reads and 1.04 MB per query, memory-backed) ran at once on one core of a
busy Zen 5 VM, each in a closed loop. `perf` samples were counted by function and divided by the lists scanned. Most
comparisons are two runs of 6 s, with the binaries swapped between them. Identical binaries agreed within 2% in all, but the
core's speed varied by 2x from minute to minute, so compare times only within a row.

## Stages

µs per query on an index of 0.4.0, with AVX2 kernels other than the checksum. The limits are earlier estimates for an
Intel core with AVX-512, on which 0.4.0 took 745 µs, so they overstate the headroom here.

| Stage | 0.4.0 | 08e7b2f5 | Limit | What binds it |
| --- | --- | --- | --- | --- |
| Kernel: reads and network | 478 | 480 | 110 for the reads | DRAM latency, for each page of tmpfs |
| Checksum, transforms and scan | 183 | 167 | 65 | Nine AVX2 operations per field and vector |
| Deduplication and sorting | 157 | 118 | 17 | Three dependent loads per inserted entry |
| Routing | 109 | 87 | 21 | 0.4 MB of centroids from memory |
| Read scheduler | 81 | 51 | About 0 | Cache misses |
| Allocation, copies and the rest | 155 | 121 | 12 | Cache misses; no function has 10 µs |
| **All threads** | **1,284** | **1,125** | **225** | |

With the kernel's part fixed, 0.7 would need half of the user time. A reference node on a virtual disk spent 50% in the
kernel: 20% in ext4's direct reads, 14% in dispatching them to the device and 5% in TCP.

## Changes

The ids of 2,000 answers were identical before and after the fourth to the seventh change.

| Change | Measured part | Before | After |
| --- | --- | --- | --- |
| Huge pages for the heaps of serving and loading threads | User space | 555 | 504 |
| Filter ids of up to 32 bits in 32-bit lanes | Filter and id table | 80 | 64 |
| Radix sorts of groups, lists and addresses | The last two sorts | 7.5 | 6.3 |
| A heap instead of a tree for the query sample | Its insertion | 7.8 | 0.9 |
| SIMD products for the anchors' center | The same | 8.7 | 4.7 |
| Sort only the returned results | Sorting | 61 | 49, with huge pages |
| Prefetch group blocks and all lines of their counts | Lookup and list ranking | 31 | 14, with huge pages |
| No atomic reference count for each read | Delivery | 9.4 | 3.4, with huge pages |
| Offer only hot lists to the default list cache | Offer | 11.5 | 0.3 |

An earlier test of mimalloc probably tested nothing: the packaged library does not export `malloc`, so preloading it has no
effect. glibc's heaps get huge pages only if they grow in large steps (`M_TOP_PAD`).

The first version let serving threads fault on huge pages. Such a fault took 0.06 ms, but 4.8 ms where the host had not yet
backed the VM's memory. They now populate 8 MiB at their start and use small pages beyond it, with the same CPU time (1.00).

## What failed

| Attempt | Result |
| --- | --- |
| An id table of SIMD buckets, in the commit "index: average copies in a table of SIMD buckets" | 23 to 25 µs against 17 in a microbenchmark, and no better than the new filter alone in a node |
| An id table without branches or clearing, in which the last writer wins | 17 against 17 µs |
| mimalloc for `new` and `delete`; with its large pages | 0.99; 0.96 of the CPU time, against 0.93 for glibc with huge pages |
| Weighting the time per byte by the backlog; also admitting up to 97% of the timeout | 56; 177 misses against 27, on a reference node at 800 queries/s. One noisy run of 20 s each |
| Starting a query behind 2 ms of work, before the thread would block | The core is 97% to 99% busy instead of 95% to 98%; the rates overlap |

The guess that the largest queries read too much was wrong. The 1.6% with over 800 lists read 12% of the bytes, for a recall
of 0.92. Each takes 7.4 ms of an idle reference node, and they were most of its refusals outside one burst.

Not built: huge or mapped pages for tmpfs, which flash would not gain from; sending queries of one region to one thread, which
the default list cache mostly covers; a checksum fused with the scan, since all of it takes 2%; and ranking 657 candidates before
1,200, for an estimated 1.5%.

## Goodput

`benchmarks.measure_node` on `rec`, on an idle 32-core VM of AMD family 25: three alternating runs, each version on its own index.
The candidate has the node queue and all changes above but the last and the populated heaps. Trials took 3 s with 16 threads and
5 s on the reference node; none took 60 s.

| | 0.4.0 | Candidate |
| --- | --- | --- |
| 16 threads, memory-backed: goodput | 6,641, 3,817, 3,701 | 14,320, 16,112, 15,577 |
| Saturation | 13,863, 16,356, 15,909 | 16,779, 17,549, 18,745 |
| CPU ms at the goodput | 0.96, 0.97, 0.92 | 0.92, 0.92, 0.90 |
| Reference node on disk: goodput | 269, 255, 33 | 467, 739, 640 |
| Saturation | 983, 930, 1,021 | 956, 865, 1,022 |
| CPU ms at the goodput | 1.08, 1.12, 1.57 | 0.92, 0.92, 0.93 |

The medians differ by 4.1x and 2.5x, nearly all of it from the node queue. 0.4.0 had 6,500 in the earlier comparison, so 2.3x,
against its best run, is the safer figure for 16 threads. **The saturation rate on disk shows no gain.**

## The profile with trained lists

`rec` at saturation on 16 threads of an idle Zen 3 VM, with the training of c8e27e6d: 124 lists, 98 reads, 1.02 MB and 767 µs per
query. Times are shares of `perf` samples, by function. The limits are those of the first table.

| Stage | µs | Limit | What is left |
| --- | --- | --- | --- |
| Kernel: copying from tmpfs, finding its pages | 107, 81 | 110 | Only tmpfs has the second part |
| Kernel: io_uring, TCP and wake-ups | 83 | | |
| Products of codes and query | 86 | 43 | The limit is nine AVX2 operations for 61,000 fields and vectors, on four pipes at 3.2 GHz |
| Checksum; set-up, factors and transforms | 24; 39 | 22 | |
| Deduplication | 68 | 17 with the sorts | 51 in the id table's loop |
| Sorting, also for routing | 55 | | 14 were a scalar search for tied distances |
| Routing | 82 | 21 | 43 in the kernel, which reads 0.8 MB at 19 GB/s |
| The rest | 142 | 12 | No function has 12 µs |

No stage of user space has over 11% of the time, so 0.7 would need gains in
all of them. The search for ties now uses the SIMD kernel of the selection, and takes 0.9 µs instead of 12 by the method above.
[Better codes](residual-codes.md#the-best-of-several-scales)
save 2% to 3% of the lists, and this index had them, but they were withdrawn.

Finding and prefetching about 350 group blocks takes nearly as long as scoring them. Spreading their page prefetches over the scoring loop, and
loading only the candidates' primary counts, moved that time and saved none: routing took 134 µs against 125, in a run whose other user-space stages were 9% slower.

`tower` 10M, on one core of a busy Zen 5 VM at c8e27e6d, reads 3.1 MB in 213 reads and takes 1,810 µs:

| Stage | µs |
| --- | --- |
| Kernel: copying from tmpfs; finding its pages; the rest | 460; 440; 150 |
| Transforms and scan; checksum | 160; 55 |
| Routing, 0.9 MB | 150 |
| Deduplication; sorting | 105; 35 |
| The rest | 255 |

Half of it is tmpfs, so only fewer bytes would change it much. Routing is 8%.

`rec` at 2e71ad9e, on one core of Zen 5 in a closed loop, takes 0.81 ms for 1.01 MB. The kernel has 54% of the core's samples: 21% to copy from tmpfs and
18% to find its pages. The largest functions in user space are the id table's loop with 5.1%, routing's kernel with 3.3% and the scan with 2.7%.
No further change was tried.
