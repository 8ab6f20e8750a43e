# Checksum, scan, selection and merge

## Problem

A `sift` query at k=2,000 reads about 260 lists: 58,000 entries and 3.2 MB. The budget from completed
reads to the sorted answer is 0.35 ms, with identical results on every CPU and for every order of
completion.

Timings are from a shared AMD Zen 5 VM at 2.6-2.7 GHz, under other load. Each is the minimum of 25 or
more repetitions. Under heavy load the same binary takes twice as long.

## Result and roofline

`scan_benchmark`, lists in cache, range of four alternating runs, in µs:

| Stage | Measured | Limit | Basis of the limit |
| --- | --- | --- | --- |
| Checksum | 69-77 | | Taken as the limit: ISA-L's carry-less multiplication, 45 GB/s |
| Scan | 145-173 | 85 | 260 lists x 14 vectors x 36 fields x 7 operations, at a measured 11 per ns |
| Selection | 54-67 | | |
| Merge and sort | 23-42 | | |
| Total | 300-348 | | |
| Total with AVX2 kernels | 477-494 | | 61-73% of the AVX-512 rate. ISA-L still used AVX-512. |

On real `sift` lists the total was 344 µs from cache and 477 µs from DRAM (707 µs with AVX2), so cold
lists miss the budget by about a third. The difference is the checksum waiting for memory. Prefetching
the next list's first 2, 4 or 12 KiB before scanning the current one saved 23, 43 and 23 µs. Prefetching
the current list saved nothing.

Encoding takes 1.0-1.4 µs per 128-dimensional entry. Half of the first version's time was Eigen's
float-to-double cast.

## Checksum

CRC32C of 260 lists under heavy load, in µs:

| Library | From cache | From DRAM |
| --- | --- | --- |
| Abseil, as packaged without acceleration | 1,206 | 1,430 |
| google/crc32c | 175 | 660 |
| ISA-L | 95 | 364 |

## Fields within one byte

The first layout (`2aad368`, replaced in `b25686a`) packed fields back to back, so a code could span
two bytes. A branch on that would be unpredictable, because every list has its own widths, so each
field took two loads and nine operations per vector. The encoder now packs fields into whole bytes and
stores their positions: one load and seven operations, in tiles of 7 vectors instead of 4.

| Layout | Scan µs | Under heavy load | `sift` precision at 3 bits | Entries in 12 KiB |
| --- | --- | --- | --- | --- |
| Back to back | 209-220 | 485 | 4.372 | 224 |
| Within bytes | 145-173 | 322 | 4.353 | 223 |

The first guess for the slow scan was loads that span cache lines. Aligning the buffers changed
nothing. With the machine busy, time followed the instruction count.

The packing loses most where every quad wants 3 bits, because a byte holds only 3 + 3 + 2. By
calculation that is 0.3 bits for perfectly isotropic residuals; `sift` and `text` lose under 0.04 at any
precision.

Levels have 7 bits so that AVX2 can use `vpmaddubsw` without saturation. All targets then compute the
same integers.

## Selection

The design called for a running threshold. It would discard little: an id near the query has three or
more copies in the lists read, and averaging needs all of them, so one entry in six is kept. Scanning
instead appends all distances and packed ids, an eighth of the list's bytes. The final step takes a
threshold from every 16th entry, and raises it until enough distinct ids lie below it. Lists are
visited in the order of their ids, which makes floating-point sums independent of completion order.
Fixed-point scores were dropped because one scale cannot serve widely varying distances.

The threshold needs a margin. Near it, only the underestimated copies of an id are averaged. Lists for
recall 0.90 on `text` at 3 bits:

| Distinct ids below the threshold | k=10 | k=100 | k=1,000 |
| --- | --- | --- | --- |
| k | not reached | 35.4 | 73.2 |
| 1.3 k + 100 (chosen) | 24.2 | 27.7 | 69.3 |
| 2 k + 100 | 24.2 | 27.7 | 69.1 |

## Merge

Shards at first returned their entries unsorted. The merge deduplicated in a hash table, sorted 64-bit (distance,
index) keys with VQSort, and sorted runs of equal distances by id. Cutoffs are compared as (distance,
id) pairs. With distances alone, thousands of identical vectors would leave every cutoff unproven.

## A second pass over the kernels

The goal was 30% more queries per core with bit-identical answers. The result is 5% to 8%;
[node-roofline.md](node-roofline.md#memory-backed-drives) has the reason. The VM had a load average of 35
to 70, which makes these times about 1.5 times those above.

Separate runs differed by more than any of these changes. Two methods worked: running the binaries at the
same time on one CPU, so that they alternate every time slice, and counting `perf` samples by function;
and switching variants every three queries within one process. Times are µs for the 260 lists of
`scan_benchmark`, unless a row names a dataset.

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| Trellis decoding with GFNI and VBMI | Products | 138 | 131 |
| Vector types that match the instructions, which removes four register copies per vector | Products | 131 | 123 |
| Whole vectors for the reference point and the field table; constants of the factors in registers | Set-up and factors | 66 | 53-57 |
| The same with AVX2 | Set-up and factors | 78 | 64 |
| Prefetching the first KiB of each page of the next list | Checksum and scan, from DRAM | 314, 383, 376 | 280, 342, 332 |
| The same | Checksum and scan, from cache | 293, 287, 270 | 299, 290, 268 |
| 8 slots for each id instead of 4 | Id table in a node, `rec` and `sift` | 32, 34 | 25, 24 |
| Raw sums in registers, 64-d lists of 16 KiB | Checksum and scan, from cache and DRAM | 227, 460 | 158, 380 |
| The same, lists of 52 KiB | The same | 852, 1,330 | 786, 1,238 |

Together, the residual scan with its checksum went from 392 to 344 µs in cache and from 486 to 423 µs from
DRAM. Tiles of equal sizes were not timed; the tiles of one vector that they replace took 7 µs of a query.

### Three instructions for a trellis step

A level depends on 6 bits: the code, and the low bits of the two previous codes. `vpermb` looks up 64
bytes, so the state can be the index itself. Shifting the history would take a fourth instruction.
Instead step i writes its low bit to position i mod 3, and there is a table for each position.
`gf2p8affineqb` extracts the code and places its bits, and `vpternlog` merges them into the state.

The guess was that 4 operations instead of 7 would take 40% less time. They take 11% less from L3 and 20%
less from L2, because loads now bind: a column has 223 entries, so nearly every load spans two cache lines.
Forcing aligned addresses, with wrong results, went from 113 to 87 µs. A capacity that is a multiple of 16
would thus save 1% of a query's CPU and waste about 3% of its bytes.

### What did not pay

| Attempt | Result |
| --- | --- |
| An id table that defers collisions to a second pass (ff6cd4c, removed in cbc3e5b) | 18 against 23 µs in a microbenchmark. In a node 28 and 27 µs, and with 8 slots 25 and 23: no better than the larger table alone |
| An id table without clearing, in which the first writer of a slot wins and the others are rehashed | 13 against 23 µs in the microbenchmark. Not incremental, and a `rec` query takes 1.5 rounds |
| Prefetching the id table and the sums | No change |
| Prefetching the next raw list (6373c9e, removed in 537be6f) | 332 against 380 µs at 16 KiB, but 1,493 against 1,238 at 52 KiB, which exceeds the L1 cache |
| Three ways to prefetch a transform | 21 to 24 against 19 µs for the 8 transforms of a `sift` query |
| Prefetching the page starts of centroid blocks | 42 against 48 µs on `rec`, 50 against 48 on `sift` |
| Checking the field table without branches, at -O3 | 21 against 7 µs |
| -O3 for the selector and the merge | No change |

The checksum is now as expensive as the products, about 90 µs, and bound by carry-less multiplication.
Interleaving the `crc32` instruction might halve that on Zen 5, for about 2% of a query. It would replace a
library call by a kernel for one CPU model, and was not built.

## A third pass over selection

With trained lists, half of a preset query's 17,200 entries lie below the threshold, and a third of `rec`'s 24,700.
Selection and sorting had become the largest stage in user space. Times are µs per preset query, from two nodes on one
CPU of a busy Zen 5 VM, so compare them only within a row. The answers are unchanged.

| Change | Before | After |
| --- | --- | --- |
| One loop instead of three for unpacking, inserting and adding | 67 | 63 |
| Ids unpacked with SIMD, and 16 slots of 16 bits for each id instead of 8 of 32 | 92 | 77 |
| The same with AVX2 | 88 | 75 |
| An inner-product query is rounded once, not for every centroid block | 26 | 22 |
| All of the binary and VQSort: the first and the last row, and one sort by 32-bit keys in the shard instead of a selection there and a sort by 64-bit keys in the merge | 317 | 302 |

A key has a linear bucket of the distance above the entry's index, and only buckets with several entries are sorted again.

The first row was 20% in a microbenchmark on recorded queries, and a loss in a node until it was compiled with BMI2. A
prototype of the second row with AVX-512 intrinsics, a SIMD hash and a `cmov` in assembly went from 94 to 57 µs, of which
the slots gave 8; the portable loop has 26 instructions. These lost in the microbenchmark, where the single loop took 38 µs:

| Attempt | µs |
| --- | --- |
| No clearing and no branches: a slot keeps its first writer, and the others are rehashed | 44 |
| Three loops without branches, with collisions deferred | 43 |
| Prefetching the slots | 38 |
| No load of the id that was just stored | 43 against 40 |

### XXH3

µs per MiB in lists of 8 KiB, from L2. The figure for Zen 3 is from [node-roofline.md](node-roofline.md#roofline).

| | CRC32C, ISA-L | XXH3, AVX2 | XXH3, AVX-512 |
| --- | --- | --- | --- |
| Zen 5 | 22 | 21 | 15 |
| Zen 3 | 92 | Not measured | |

Format 3 therefore uses XXH3. It gives up CRC's certainty for short bursts, and misses any error with a probability of
2^-32. The packaged library has only the SSE2 kernel, so `util/hash.cc` instantiates the others from its header.
