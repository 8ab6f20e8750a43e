# The query path of one node against its roofline

## Problem

A `sift` query took 1.5 to 1.7 ms of CPU at k = 1,000, against a goal of 1.5, and at 200 queries/s the
node missed the 20 ms deadline slightly too often. Each stage had a benchmark, but the whole path had no
roofline, and the stages ran two to three times slower in a node than in their benchmarks.

## Method

On a shared VM, two identical nodes that ran at the same moment on neighboring cores differed by 7%, and
one node by 2x within minutes. No change below is that large. So a throwaway build switched between
variants every three queries, timed the stages with the time-stamp counter, and compared trimmed means per
list. Two identical variants then agreed within 4% on a stage, but stages that a variant does not touch moved
by up to 15%, so the smaller gains below are uncertain. This was a Zen 5 VM with a load average of 30 to 55,
which makes all of these times about 1.5 times those of an idle one.

## Roofline

`sift` at saturation on an idle Zen 3 VM (AVX2), at 99ab323: 194 lists, 157 reads and 2.38 MB per query.
The measured times are `perf` shares of 1,800 µs. Every limit but the last is from the same VM.

| Stage | Limit, µs | Basis | Measured, µs |
| --- | --- | --- | --- |
| Routing | 110 | 0.9 MB at the 8.2 GB/s at which one core checksums DRAM | 167 |
| Submission and completion | 588 | 3.75 µs per read: `fio`, io_uring, batches of 32, the same file | 583 in the kernel, 77 in the scheduler |
| Checksum | 209 | `scan_benchmark`, in cache | 229 |
| Scan | 315 | The same | 436 |
| Selection and merge | 138 | The same | 140 |
| Messages and the event loop | 43 | A plain TCP server ([transport.md](transport.md)) | 65 |
| Allocation, copies, other threads | 0 | | 101 |
| **CPU** | **1,403** | | **1,800, or 1.28x** |
| Drives | 1,587 | 2.38 MB at 1.5 GB/s | 85% to 96% busy in three of four runs, 66% in one |

Three of these limits are this code's own speed in cache. The AVX-512 scan is 1.7 to 2 times its count of
operations ([scan-kernel.md](scan-kernel.md)); halving the limits of the scan and the selection to allow
for that gives 1.53x. The kernel's share is at its limit, and the drives bind at about the same rate as the
core, so further gains need fewer bytes and reads.

## Changes

Each row is one change's own gain, in µs per `sift` query of about 195 lists.

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| Prefetch the next list from within the scan kernel, into L2 | Checksum and scan | 625 | 548 |
| Prefetch into L1, at half the pace, and also while applying the factors | Checksum and scan | 548 | 504 |
| Prefetch the buffers that the next list's distances and ids go to | Checksum and scan | 640 | 590 |
| Id table: sized for the distinct ids, filled in chunks, without a branch | Selection | 255 | 212 |
| The same, and the final cutoff by the SIMD range filter | Selection | 235 | 182 |
| Prefetch the stored distances four lists ahead | Selection | 240 | 212 |
| No hash table when there is one shard's result | Merge | 47 | 29 |
| Wait 200 µs instead of 60 for reads that are late | Whole `text` query | 1,232, 1,269 | 1,200, 1,154 |
| Issue exactly 32 reads in a round | Device notifications per 1,000 reads | 62 | 44 |

A device writes a list to memory, so the checksum, which reads it first, waited for DRAM: 255 µs, against
89 µs with the prefetches. The first version prefetched at the pace at which the kernel consumes codes, and
the checksum still took 133 to 211 µs, so the CPU appears to drop prefetches that outrun memory.

The id table was written to have no unpredictable branch, but GCC had compiled its `min` to one, and
likewise the comparison with the cutoff. The first rewrite kept the `min` and gained only 10%; the
annotated profile showed why. The answers are unchanged.

Linux dispatches a system call's reads in groups of 32, and each dispatch is an exit from the VM. A round
of 512 KiB had 36 reads, the worst case. The exits were 2.3% of the CPU, so the time gained is below the
noise here.

The list cache now evicts by CLOCK. On 40 VMs with 80% hits it had taken 14% of a serving thread, partly
for moving LRU nodes. This change was not timed.

## Failures and wrong guesses

| Attempt | Result |
| --- | --- |
| The earlier prefetch of the next read's first page | 557 and 575 µs with it, 545 without. Removed |
| Non-temporal prefetches, to keep the lists from flushing L2 | 477 µs either way, and no later stage was faster |
| Prefetching the transform's basis | 52 µs with it, 49 and 58 without |
| Rounds of 4 MiB | 896 µs in the kernel, against 882 and 893 |
| Polling every 1 ms, or aligning polls with the deadline timer | Within the noise. A query sleeps only 2.3 times |
| No deadline timer for local scans | 3% to 6% on `text`, near the noise. Kept, because it also detects stalled drives |
| mimalloc, and `glibc.malloc.hugetlb` | Neither produced huge pages here, and mimalloc added 50 MB |
| `MADV_COLLAPSE` of the whole process | Routing fell by a fifth relative to the scan, and memory grew from 140 to 245 MB. Not adopted |
| Refusing the largest running query instead of the arriving one | In a queue simulation with real query sizes, 0.039% instead of 0.043% missed. Not built |

The simulation also shows that only the service time matters for goodput: with 1.9 ms, first in, first out
misses 0.003% at 200 queries/s and 0.04% at 300.

gRPC's extra CPU time is in the library: 70% of it on its event-engine threads, and the rest on the serving
thread. Nothing was tried against it.

Six serving threads on one virtual disk used 4.0 ms per query at k = 1,000, where two used 2.1 to 2.6 ms for
the same throughput. A third of the samples were spin locks and sleeps of the block layer, mostly under
`blk_mq_get_tag`. The guess was that 6 x 192 reads overflow the disk's 256 tags, but a queue depth of 36 for
each thread also took 4.0 ms. It is unfixed. A disk with a queue for each core was not available.

## Against the baseline

Three alternating rounds of `benchmarks/measure_node.py` on the idle Zen 3 VM, each commit with its own
index. 99ab323 has all changes above, and the new list ranking. 0c97ca0 adds the difficulty rule of the
probe model, and ran alone on another such VM.

| | `baseline` | 99ab323 | 0c97ca0 |
| --- | --- | --- | --- |
| `sift`, k = 1,000: MB, reads | 1.88, 119 | 1.88, 127 | 1.77, 121 |
| `sift`, k = 1,000: CPU ms | 1.38, 1.79, 1.61 | 1.43, 1.66, 1.37 | 1.33, 1.55, 1.29 |
| `sift`, k = 3,000: CPU ms | 2.28, 3.07, 2.33 | 2.23, 2.30, 2.28 | 2.00, 2.04, 2.00 |
| `sift`, saturation | 574, 503, 493 | 584, 420, 605 | 627, 626, 568 |
| `sift`, 60 s at 200 queries/s: % refused | 0.151, 0.017, 0.008 | 0.285, 0.033, 0.042, 0.075 | 0.008, 0.017, 0.008 |
| `sift`, 60 s at 225 and 250: % refused | | 0.216 and 0.308 | At 250: 0.074, 0.121 |
| `text`, k = 1,000: CPU ms | 0.54, 0.68, 0.60 | 0.58, 0.55, 0.57 | |
| `text`, k = 3,000: CPU ms | 0.91, 1.16, 0.96 | 0.91, 0.93, 0.84 | |
| `text`, saturation | 1,600, 1,334, 1,441 | 1,598, 1,212, 1,661 | |
| `text`, one memory-backed thread | 1,786, 1,678, 1,644 | 1,819, 1,943, 1,913 | |
| `text`, 60 s at 800 queries/s: % refused | 0.017, 0.036, 0 | 0, 0, 0 | |

The one-thread ranges of the first two columns overlap, except for `text` in memory. So the stage gains,
which were measured and tuned on Zen 5, are not established end to end on Zen 3, and 99ab323 refused no
fewer `sift` queries than the baseline. The last column gained mostly by reading fewer lists.

### At 87ae7a6

The comparison was repeated with both datasets and 60 s at four rates, in the order `baseline`, 87ae7a6,
three times, on another idle Zen 3 VM. [benchmarks-0.2.0.md](benchmarks-0.2.0.md#one-reference-node) has
the commands. Cells list the three rounds.

| | `baseline` | 87ae7a6 | Ratio of medians |
| --- | --- | --- | --- |
| `sift`, k = 1,000: MB, reads, recall | 1.87, 118, 0.905 | 1.76, 120, 0.906 | 0.94 in MB |
| `sift`, k = 3,000 | 3.03, 183, 0.902 | 2.83, 185, 0.902 | 0.93 |
| `text`, k = 1,000 | 0.46, 42, 0.903 | 0.45, 43, 0.903 | 0.98 |
| `text`, k = 3,000 | 0.88, 74, 0.904 | 0.81, 74, 0.903 | 0.92 |
| `sift`, k = 1,000: CPU ms | 1.37, 1.69, 1.64 | 1.45, 1.52, 1.32 | 0.88 |
| `sift`, k = 3,000 | 2.25, 2.61, 2.38 | 2.37, 2.44, 1.94 | 1.00 |
| `text`, k = 1,000 | 0.50, 0.65, 0.60 | 0.55, 0.65, 0.49 | 0.90 |
| `text`, k = 3,000 | 0.86, 1.13, 0.95 | 0.89, 1.14, 0.82 | 0.94 |
| `sift`, saturation | 579, 484, 491 | 629, 525, 628 | 1.28 |
| `text`, saturation | 1,609, 1,318, 1,446 | 1,413, 1,442, 1,631 | 1.00 |
| `sift`, 60 s at 200: % refused | 0.008, 0.326, 0.025 | 0, 0.008, 0.008 | |
| `sift`, 60 s at 250 | 0.597, 0.925, 0.918 | 0.147, 0.027, 0.302 | |
| `text`, 60 s at 800 | 0, 0.029, 0.054 | 0, 0, 0.029 | |
| `text`, 60 s at 900 | 0.141, 0.060, 0.205 | 0, 0.584, 0.214 | |
| `sift`, 60 s at 250: CPU ms | 2.32, 2.39, 2.37 | 1.84, 1.97, 2.25 | 0.83 |
| `text`, 60 s at 800 | 0.82, 0.80, 0.86 | 0.72, 0.76, 0.96 | 0.92 |

Only the bytes and reads, and the refusals and CPU time of `sift` at 250 queries/s, have disjoint ranges. The
host sets the rest: in its third round, 87ae7a6 had its lowest CPU times and, minutes later, its highest.
Runs of 5 s cannot resolve a gain of 10% there. A single earlier pair, with e9b9169 on a third VM, had 1.55
and 1.43 ms for `sift` at k = 1,000, and saturated at 567 and 562 queries/s, and on `text` at 1,598 and 1,396.

### At 3dba667 and e8ecb13

The same comparison on two more Zen 3 VMs. The second commit adds the changes to TLS and to cached lists, and
these runs use neither. Bytes, reads and recall were as above.

| | `baseline` | 3dba667 | `baseline` | e8ecb13 |
| --- | --- | --- | --- | --- |
| `sift`, k = 1,000: CPU ms | 1.42, 1.62, 1.56 | 1.35, 1.48, 1.34 | 1.41, 1.65, 1.44 | 1.81, 1.49, 1.72 |
| `sift`, k = 3,000 | 2.25, 2.80, 2.46 | 2.12, 2.27, 2.30 | 2.18, 2.58, 2.35 | 2.45, 2.40, 2.57 |
| `text`, k = 1,000 | 0.57, 0.58, 0.58 | 0.54, 0.52, 0.58 | 0.53, 0.67, 0.60 | 0.59, 0.60, 0.61 |
| `text`, k = 3,000 | 0.95, 0.95, 0.91 | 0.85, 0.83, 0.83 | 0.91, 1.05, 1.02 | 0.94, 1.07, 1.02 |
| `sift`, saturation | 569, 466, 527 | 611, 611, 637 | 571, 520, 526 | 610, 606, 595 |
| `text`, saturation | 1,598, 1,214, 1,337 | 1,710, 1,509, 1,653 | 1,596, 1,470, 1,430 | 1,690, 1,634, 1,466 |
| `sift`, 60 s at 200: % refused | 0.075, 0.427, 0.008 | 0.050, 0.017, 0 | 0.042, 0.084, 0.059 | 0.025, 0.008, 0.042 |
| `sift`, 60 s at 250 | 0.188, 0.509, 0.248 | 1.662, 0.040, 0.074 | 0.308, 0.322, 0.308 | 0.067, 0.107, 0.094 |
| `text`, 60 s at 800 | 0.036, 0.677, 0.315 | 0.117, 0, 0 | 0.075, 0, 0.025 | 0, 0, 0 |
| `text`, 60 s at 900 | 0.322, 0.123, 0.168 | 0.223, 0.022, 0.411 | 0.158, 0.261, 0.601 | 0, 0.024, 0 |
| `sift`, 60 s at 250: CPU ms | 2.07, 2.11, 2.13 | 2.32, 1.80, 1.78 | 2.31, 2.21, 2.31 | 2.06, 2.14, 2.07 |

The saturation rate of `sift` is 15% to 16% higher in both, with disjoint ranges. The median of e8ecb13's first
row is 19% above the baseline's, while its runs of 60 s took 11% less CPU; the host's noise in runs of 5 s is the
probable cause.

## Memory-backed drives

Releases are also compared with unlimited drives in tmpfs, where the CPU binds. This is the profile of
034a1ee at saturation on the first 2 million `sift` vectors, 99 lists and 1.22 MB per query, on a Zen 5 VM
with a load average of 50.

| Stage | µs | What binds it |
| --- | --- | --- |
| tmpfs: copying | 301 | DRAM latency, a page at a time: 4.0 GB/s, where direct reads on the idle VM reach 4.8 |
| tmpfs: finding the pages | 206 | Cache misses on the page index and the reference counts |
| Other kernel time: io_uring, TCP, context switches | 134 | |
| Scan | 115 | Loads and arithmetic ([scan-kernel.md](scan-kernel.md)) |
| Selection | 115 | About 40 instructions for each of 7,500 entries |
| Routing | 95 | 0.55 MB from DRAM at 12 GB/s, and pointer chasing |
| Transforms | 42 | 8 matrices of 32 KiB from L3 or DRAM |
| Checksum | 41 | Carry-less multiplication |
| Merge and sort | 31 | |
| Everything else, no function above 10 µs | 183 | Mostly cache misses, since the lists flush L2 |
| **Total** | **1,263** | |

The kernel takes half, so 1.3 times the throughput would need 47% less time in user space, where no stage has
more than a fifth. Five alternating runs of 4 threads, with the same stored indexes, in CPU ms per query:

| Data | 034a1ee | 27648c7 | Median ratio |
| --- | --- | --- | --- |
| `sift`, 2 million | 0.68, 0.76, 0.86, 0.79, 0.72 | 0.68, 0.70, 0.78, 0.76, 0.66 | 0.92 |
| `rec` | 0.96, 0.99, 0.97, 1.03, 0.93 | 0.92, 0.80, 0.97, 0.85, 0.88 | 0.95 |

The second column has the changes of [scan-kernel.md](scan-kernel.md#a-second-pass-over-the-kernels), those of
[shared-state.md](shared-state.md) and the new [dispatcher](dispatcher.md). Further gains need fewer bytes.

Mapping a tmpfs drive and scanning its pages in place would remove the first two rows, 40% of the time. It
was not built: tmpfs stands in for fast flash here, and flash would gain nothing.

| Attempt | Result |
| --- | --- |
| Rounds of 4, 8, 16 and 64 reads instead of 32, to keep the query's state in L2 | +5% to +10%, +1% to +6%, 0 to +3% and -3% to +2% CPU per list |
| No prefetching of lists that the kernel has just copied | -2% to +3% |
| `MADV_COLLAPSE` of the heap | About 8 µs of 1,220, all in routing |
| Fewer system calls | Not tried: sending is 3.5% of the CPU, `epoll_wait` 1.4% and timers 0.3% |

## Goodput with lists trained on demand

034a1ee against f6f6f54, which has no trained routing vectors yet: 16 threads, unlimited memory-backed drives, three
alternating runs with trials of 2 s on a quiet machine.

| Data | 034a1ee | f6f6f54 | Ratio of medians | Goal |
| --- | --- | --- | --- | --- |
| Preset, 10M | 18,170, 18,316, 19,918 | 20,829, 21,450, 19,142 | 1.14 | 2 |
| `rec` | 11,648, 11,698, 11,082 | 12,714, 12,273, 10,656 | 1.05 | 1.7 |
| `sift` | 7,864, 7,262, 7,806 | Its build did not finish in the time allowed | | 1.3 |

`rec` saturated 1.26 times higher, but missed the service level above 11.4 busy cores, where 034a1ee holds 14.7.

The comparison was repeated with 1fb07d5 on an idle Zen 3 VM. That commit has trained routing vectors, XXH3, the
[third pass over selection](scan-kernel.md#a-third-pass-over-selection) and [balancing by work](thread-balancing.md#balancing-by-work).

| Data | 034a1ee | 1fb07d5 | Ratio of medians | The same for saturation |
| --- | --- | --- | --- | --- |
| Preset, 10M | 18,968, 18,094, 18,597 | 26,572, 26,774, 25,118 | 1.43 | 1.46 |
| `rec` | 11,590, 11,614, 11,475 | 11,485, 11,189, 18,434 | 0.99 | 1.51 |
| `sift` | 8,611, 7,957, 8,690 | 7,711, 8,398, 7,606 | 0.90 | 0.98 |

`sift` took 7% less CPU time per byte, and read 17% more bytes (medians; 7% in one run).

### Page faults in bursts

`rec` still missed 0.1% of its queries at 60% of saturation, so the balancer and the admission queue, the first two
guesses, were not the whole cause. A trace of context switches showed two serving threads on one CPU for up to 30 ms,
which was too rare, and one `memset` of 30 ms. A trace of page faults then showed 70,000 in 8 s, 95% of them from
growing the arrays of pooled scanners. A thread keeps 32 scanners, each grew to the hardest query that it had seen, and
only a burst reaches the deeper ones. The thread was thus slowest when its queue was longest.

| | Resident MB after 7 s, from about 400 at the start |
| --- | --- |
| One array for each scanner | 727 to 853 |
| A scanner is taken only when the first list arrives | 646, 668. Queued queries probably get shared reads early |
| **Chunks of 64 KiB from a pool of the thread** (6d3c4b5) | 514, 531 |

On reserved cores of a busy Zen 5 VM, the goodput of `rec` is then 21,481, 22,404 and 19,966 with 13.2 to 14.7 busy
cores, against 13,638 and 13,496 for 034a1ee, whose first run did not start. Before, one search there ended at 11.6 cores.

## The profile at 60 lists

The 10M preset at saturation with 16 threads, 68aa4fd on Zen 5: 43 reads and 0.48 MB per query, in lists that still had
CRC32C.

| Stage | µs | What binds it |
| --- | --- | --- |
| tmpfs: copying, finding the pages | 87, 67 | DRAM latency |
| io_uring | 16 | |
| TCP, and waking the client | 41 | |
| Averaging copies | 74 | 8,700 hash insertions. 62 after 1fb07d5 |
| Routing | 46 | Cache and TLB misses on 70 blocks |
| Transforms and scan | 43 | Arithmetic |
| Sorting, also for routing | 28 | |
| Scheduling reads | 28 | Cache misses; no instruction has over 2 µs |
| Checksum | 15 | |
| Probe model | 9 | |
| Allocation, copies, event loop | 46 | |
| **Total** | **499** | |

Twice the goodput of 034a1ee needs about 30% less. With these bytes the kernel's 211 µs are fixed, so user space would
have to halve, and its largest stage is a quarter of it. The other way is fewer bytes, and these did not deliver:

| Attempt | Result |
| --- | --- |
| `rec` with lists of 16 KiB instead of 8 | 50 reads instead of 91, 8% more bytes, 12% less time in the binary, and no less in all |
| `rec` with 3 bits instead of 4, and no exclusions | No list count keeps the promise. A second plane of bits for exclusions would thus save it nothing |
| [Transforms fitted to the queries](residual-codes.md#transforms-fitted-to-the-queries) | Less precise |
| `MADV_COLLAPSE` of the heap, again | 333 against 330 µs in the binary |

`O_NOATIME` removed 6 µs of a `rec` query's kernel profile. Reporting progress every 64 KiB instead of every list
removed about 3 µs of reading the clock.

Two copies of the same drives in tmpfs differ by 6% in CPU time per query, all of it in the kernel. Comparisons of
small changes therefore ran two nodes on one CPU at once, and compared `perf` samples by function.

## At cd98774

Three more alternating runs on the idle machine, with trials of 2 s. The ratios are of medians, against 034a1ee.

| Data | Goodput | Ratio | Saturation ratio | Busy cores at the goodput, and 034a1ee's |
| --- | --- | --- | --- | --- |
| Preset, 10M | 26,344, 26,410, 26,410 | 1.39 | 1.30 | 14.2 to 14.5; 14.3 to 15.2 |
| `rec` | 10,672, 11,940, 11,941 | 1.08 | 1.46 | 8.0 to 10.0; 14.0 to 14.7 |
| `sift` | 7,598, 6,842, 4,805 | 0.85 | 0.95 | 8.1 to 13.2; 13.2 to 14.5 |

Reusing the scanners' memory gave `rec` 1.58 on Zen 5, but that did not carry over: here it still misses the service level
with six cores idle. The cause is not known. The largest queries, of over 800 lists on `rec` and `sift`, are the next suspect.
