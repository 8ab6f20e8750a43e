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

Shards return their entries unsorted. The merge deduplicates in a hash table, sorts 64-bit (distance,
index) keys with VQSort, and sorts runs of equal distances by id. Cutoffs are compared as (distance,
id) pairs. With distances alone, thousands of identical vectors would leave every cutoff unproven.
