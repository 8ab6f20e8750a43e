# Resource growth under repeated builds

## Problem

The first hour of `benchmarks/soak.py` ([fault-testing.md](fault-testing.md#soak)) left three things
growing: etcd's memory, from 83 to 152 MiB in the second half, its keys, and each node's memory, by
6 KiB per cycle. Runs with 2,000 vectors, at 1.5 s per cycle, reproduced them within minutes.

| Growth | Cause | Change |
| --- | --- | --- |
| etcd's memory | etcd 3.4 keeps its Raft log in memory until 100,000 entries, and every commit of task results is one | `snapshot-count` is 5,000. Memory levels off after 150 cycles |
| etcd's keys | Two for each build, kept for a week | An index keeps at most 100 finished builds |
| A node's memory, early | The list cache fills with the lists of replaced versions, up to its limit | None. The soak uses 4 MiB, so that this ends early |
| A node's memory, later | Bounded buffers that approach their limits slowly; see below | None. The soak draws queries uniformly |

The guess was a record kept for each version, and this profile found none; a later one did. heaptrack, attached to a node for 250
cycles, found under 10 KB unfreed at its exit. In the second half of that time the live heap grew by
0.5 MB: 0.37 MB in the scan's buffers, which keep the size of the largest query so far, and 0.13 MB in
the sample of distinct queries, which a Zipf law fills slowly. The controller's live heap varied by
1 KB over the same half.

## The second hour

One hour at da973b4, with `--vectors 10000 --rate 200` on four shared cores and tmpfs: 1,322 cycles, and
all 676,932 queries answered. Cells are the medians of the four quarters.

| Resource | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Memory of etcd, MiB | 37.8 | 40.2 | 43.1 | 42.2 |
| Of the controller | 20.8 | 21.6 | 21.8 | 22.3 |
| Of node 0 | 33.2 | 37.4 | 37.7 | 37.8 |
| Of node 1 | 33.1 | 34.1 | 34.6 | 35.0 |
| Of node 2 | 35.2 | 37.5 | 35.9 | 37.9 |
| Of the larger worker | 24.9 | 27.1 | 28.4 | 28.1 |
| etcd's keys | 212 | 212 | 212 | 212 |
| etcd's database in use, MB | 7.9 | 8.5 | 7.9 | 7.7 |
| Drive space ever written, MB | 30.5 | 32.2 | 33.0 | 33.3 |
| Descriptors of a node, store entries | 53, 93 | 53, 93 | 53, 93 | 53, 93 |

From the second quarter to the fourth, the resident memory of nodes and controller still rose by 0.4 to
0.9 MiB, or 0.7 to 1.5 KiB per cycle. Since the heap profiles show no leak, that is probably those
buffers and the allocator's fragmentation; a longer run would tell. The drive figure is a high-water
mark, which rises whenever more versions than ever before are within their grace period at once.

A run of 20 minutes at 22f6016 had 395 cycles and answered all 225,644 queries. Descriptors, keys and
store entries were the same as above. Its nodes ended at 37.6 to 39.2 MiB, after steps of about 3 MiB like
those of the first half hour above, so it is too short to show a plateau.

## Leak, buffers or fragmentation

Resident memory and a sparse file's size are high-water marks, and a sample after each cycle also counted
whichever versions were in their grace period. So nodes and controllers now export the allocated heap
(`mallinfo2`, 1 to 1.7 ms of CPU per call here), nodes export their allocated extents, and the soak samples
once a minute, after 12 s without builds.

Runs with 2,000 vectors, three at a time on four cores or on a loaded machine, for 17 to 45 minutes. Growth
is a least-squares slope from cycle 200 on, and ranges are over the three nodes. The last three rows send
new queries in every round.

| Variant | Cycles | Node's heap, KiB per cycle | Controller's | Node at cycle 350: heap, anonymous MiB |
| --- | --- | --- | --- | --- |
| As it was | 1,022 | 1.7 to 2.1 | 0.8 | 11.6, 30 to 33 |
| `glibc.malloc.tcache_count=0` | 591 | 0.9 to 1.6 | -0.1 | 8.0, 27 to 28 |
| `glibc.malloc.arena_max=1` | 583 | 1.6 to 2.2 | 0.7 | 11.7, 25 to 26 |
| Both | 498 | 1.0 to 1.6 | 1.3 | 7.7, 21 |
| `malloc_trim` every 10 s | 501 | 1.6 to 2.4 | 2.7 | 11.6, 27 to 28 |
| No thread cache | 582 | 1.0 to 2.0 | 0.2 | 8.9, 28 to 29 |
| No thread cache, with the fix below | 579 | 0.6 to 1.1 | -0.6 | 8.7, 28 |
| Default allocator, with the fix | 578 | 1.4 to 2.1 | 1.0 | 12.3, 33 to 34 |

A single sample of the controller can be 0.5 MiB high, so its slopes in the two shortest runs are noise.
A node's heap grew under every allocator setting, so the guess of fragmentation alone was wrong. heaptrack,
attached for 9 to 14 minutes to processes that were then killed, attributed it:

| Growth | Evidence | Limit | Change |
| --- | --- | --- | --- |
| The group cache kept the centroids of unloaded versions | 163 KB after 565 s and about 230 KB after 836 s: 0.6 KB per cycle | A quarter of the list cache, which this soak reaches after about 1,600 cycles | Freed with their version (b8fe0ea) |
| Pooled scanners and queries | Steps of 0.1 to 0.3 MiB in the heap; after the fix they hold most of what is not a cache | 32 scanners and 64 queries per thread | None. They save allocations on the query path |
| Connections' output buffers | 0.15 to 0.32 MB | 1 MiB each | None |
| The sample of distinct queries | 5,000 repeated queries never filled it | 6,000 queries | The soak sends new queries |
| glibc's thread caches, which `mallinfo2` counts as allocated | 3.6 MiB of a node's heap and 2.6 of the controller's | 7 chunks per size and thread | None |
| glibc's arenas | One arena saves 4 to 7 MiB. Late in the hour below, two nodes had 5 and 7 secondary arenas of about 3 MiB, the size of the earlier steps | 8 per core | None. Serving threads would share one lock |

After 350 cycles, a worker held 18 KB of what it had allocated in them, and the controller 362 KB, four
fifths of it gRPC's buffers. One arena and `malloc_trim` lowered resident memory but did not stop its growth.

## Result

One hour at 87ae7a6, with `--vectors 10000 --rate 200` on four cores and tmpfs, and the default allocator:
1,172 cycles, and all 718,952 queries answered. Cells are the medians of the four quarters, and the slope
over the second half.

| Resource | 1 | 2 | 3 | 4 | KiB per cycle |
| --- | --- | --- | --- | --- | --- |
| Allocated heap of node 0, MiB | 12.72 | 13.79 | 13.97 | 14.04 | 0.2 |
| Of node 1 | 12.41 | 13.63 | 13.71 | 13.74 | 0.1 |
| Of node 2 | 12.66 | 13.72 | 13.80 | 13.91 | 0.3 |
| Of the controller | 4.67 | 4.97 | 5.13 | 5.28 | 0.6 |
| Anonymous memory of node 0, MiB | 41.7 | 47.8 | 48.7 | 47.8 | -2.7 |
| Of node 1 | 43.4 | 48.5 | 50.6 | 50.8 | 0.6 |
| Of node 2 | 37.3 | 40.0 | 40.8 | 43.8 | 8.2 |
| Of the controller | 22.5 | 23.9 | 24.1 | 23.8 | -0.5 |
| Of worker 0 | 25.3 | 25.5 | 26.1 | 27.2 | 2.7 |
| Of worker 1 | 24.7 | 27.1 | 26.6 | 28.0 | 2.3 |
| Of etcd | 36.9 | 38.6 | 40.5 | 40.9 | 4.2 |
| etcd's database in use, MiB | 5.1 | 5.7 | 6.9 | 7.0 | -3.0 |
| Drive space ever written, MiB | 29.4 | 30.2 | 31.1 | 31.5 | 1.6 |

The nodes held 96 extents in all 60 samples. Descriptors (51 for a node), metric series, etcd's keys (212)
and store entries (93) had the same median in every quarter. The extents' bytes rose by 2.8%, in steps just
after cycles 26, 105, 210, 420 and 839: each cycle has new ids, and there the largest needs another bit.
etcd's database alternates between a high and a low value from round to round; its largest value in each
quarter was 7.4, 8.2, 8.9 and 7.7 MiB.

So extents, objects, descriptors and keys do not grow, but **memory is not strictly flat**. A node's heap
gains 0.1 to 0.3 KiB per cycle in the second half, and the controller's 0.6, which the runs above attribute
to the thread caches. Resident memory moves by up to 3 MiB per quarter in the second half while the heap does
not, which is the arenas' fragmentation. Workers export no heap figure, so only the profile above says that
their 2 to 3 KiB per cycle are no leak. The nodes are 6 to 16 MiB larger than in the second hour; the
workload differs, and that was not investigated.

## Two hours, with and without the thread caches

Two runs of that workload at 3dba667 had 2,618 and 2,603 cycles, and each answered all 1,438,763 queries.

| Allocated heap, MiB | `tcache_count` | 1 | 2 | 3 | 4 | KiB per cycle |
| --- | --- | --- | --- | --- | --- | --- |
| Controller | Default | 5.17 | 5.36 | 5.49 | 5.56 | 0.12 |
| | 0 | 2.16 | 2.16 | 2.17 | 2.22 | 0.002 |
| Node 0 | Default | 12.80 | 13.01 | 13.22 | 13.52 | 0.44; the others 0.30, 0.32 |
| | 0 | 9.26 | 9.47 | 9.49 | 9.68 | 0.24; the others 0.13, 0.41 |

That confirms the thread caches as the controller's growth, but not as the nodes'. **A node's heap had not
levelled off after two hours.** The profiles above point to the pooled buffers, which are bounded, but these runs
were not profiled. Resident memory grew by -0.1 to 2.9 KiB per cycle, and the workers' by at most 0.3.
Descriptors, threads, extents, keys and store entries did not grow.

One more hour at 6a9eb1f, on two cores, had 1,146 cycles and answered all 718,952 queries. The nodes' heaps gained
0.6 to 0.7 KiB per cycle and their resident memory 2.8 to 5.1, and they held 96 extents in all 60 samples.

## With the corrections of 0.4.0

Seventy minutes at c831180 with the drive fixes of d675a6c, `--vectors 2000 --rate 200` and no thread caches, on a loaded
machine: 1,681 cycles, and all 838,685 queries answered. Threads, descriptors, extents, keys and store entries did not grow.

One node ran under jemalloc's sampling profiler. Between about cycles 300 and 900 it gained 0.34 MB: half in the sample of
queries, and half in the catalog's logs of request ids, which are full after 1,000 cycles. From then on, the other two nodes
gained 0.6 ± 0.4 and 0.5 ± 0.5 KiB per cycle, and the controller 1.3 ± 0.8 (two standard errors). **The profile did not
attribute that remainder:** its snapshots differ by more, depending on the versions that are loaded.

## Attribution by call stack

heaptrack recorded every allocation of one node and the controller, with `--vectors 1000 --rate 100`. Taking each stack's minimum of
live bytes over five minutes removes the loaded versions. Cells are KB at about cycles 320 and 1,180. Every query was answered.

| Owner | Limit | c2d9792 | bf724a5 |
| --- | --- | --- | --- |
| Node: output buffers of connections | Was 1 MiB for each buffer; now four times the recent writes | 539, 1,026 | 135, 135 |
| The index's logs of request ids | 1,000 for each command; constant from then on in both runs | 54, 159 | 59, 163 |
| Input buffers of connections | 256 KiB each | 66, 131 | 66, 131 |
| The scanners' distances | The largest scan | 131, 197 | 131, 197 |
| gRPC's read buffers | The library's; they also shrink | 148, 82 | 82, 262 |
| The whole node | | 10,255, 10,953 | 9,886, 10,355 |
| The whole controller | Only the same logs grow steadily | 2,954, 3,022 | 2,980, 2,954 |

The largest part was a defect: a long-lived connection kept the capacity of its largest burst. It now frees a buffer that
64 writes have not used, which `ConnectionTest` covers. Apart from the logs, no stack grows with each build. The others rise in steps
when a larger message or query arrives, so the node's total still grew, and neither run (1,751 and 1,316 cycles) shows it flat.
