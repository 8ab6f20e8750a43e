# Finding a query's lists within 1 MB

Routing may scan 1 MB for each query and keep 8 bytes of RAM for each vector. The 439,000 list
centroids of `sift` are 225 MB as float32, and one partition's are 0.8 MB, so neither a flat scan nor
a scan of whole partitions fits. Times below are from a machine with more runnable threads than cores.

## Design

All levels use one structure, a block of 4-bit residuals from the block's float32 mean: tree nodes,
a partition's groups, and a group's lists. A 128-d list costs 74 bytes plus its share of the mean, and
`sift` needs 3.7 bytes for each vector at 196 entries for each list, 2.8 at 260.

- The query minus the mean is rounded to 8 bits for each block. The error is then relative to the
  block's size, not to its distance from the origin, and the dot products are exact integers, so all
  CPUs agree.
- Codes are stored [word, cell] without padding. Padding groups of about 48 to multiples of 16 would
  have cost a sixth of the RAM; the kernel instead reads into the next row and ignores those lanes.
- No 4-bit code can separate the cells of a block that spans several tight, distant clusters. Such a
  block detects that its error exceeds the spacing of its centroids and stores float32. None of the
  9,283 blocks of `sift` does, nor any of `text`.
- Float kernels compute sum (a - b)² rather than |a|² + |b|² - 2ab. That is three operations instead
  of two, and it stays accurate in a cluster far from the origin.

## What the group level loses

Lists for recall 0.90 at k = 1,000 / 3,000, with SOAR spilling, 196 entries and exact distances. The
time includes sorting the best 2,000 lists.

| Data | Groups scored | Bytes scanned | CPU | Lists |
| --- | --- | --- | --- | --- |
| `text` | All 1,853 | 4.2 MB | 582 µs | 66.1 / 132.7 |
| | 128 | 0.38 MB | 79 µs | 66.2 / 132.8 |
| `sift`, 2 million | All 1,723 | 7.0 MB | 673 µs | 108.3 / 200.7 |
| | 128 | 0.68 MB | 91 µs | 108.8 / 202.2 |
| `sift`, 10.8 million | 2,000 of 9,283 | 8.9 MB | 1,427 µs | 177.7 / 318.4 |
| | 128 | 0.81 MB | 142 µs | 183.5 / 335.3 |

The loss grows with the data, so calibration chooses the number of groups for each k. Adding a share
of the squared radius to a group's score helps when few groups are scored: with 32 groups on one
million `sift` vectors, shares of -0.25, 0, 0.25 and 0.5 need 126.0, 121.9, 120.2 and 119.9 lists at
k = 3,000. The code uses 0.25.

## A large tree

At the `baseline` tag, `routing_benchmark base.u8bin query.u8bin 4000000` treats four million `sift` vectors as group
centroids, which corresponds to about 4.7 billion indexed vectors. The router has 117,648 partitions
under three tree levels and takes 391 MB. These figures cover the router only; scoring the lists of
128 groups adds about 0.53 MB.

| Groups returned | Bytes scanned | CPU, two runs | Share of the 32 nearest groups |
| --- | --- | --- | --- |
| 64 | 0.33 MB | 84-122 µs | 0.59 |
| 128 | 0.64 MB | 148-175 µs | 0.72 |
| 256 | 1.18 MB | 266-278 µs | 0.83 |

One of the two runs had no radius term and found 0.01 fewer groups. Vectors are noisier than
centroids, so real groups should be easier to find, but this is the main open risk of routing: at
this size 1 MB allows about 110 groups, and finds about 70% of the nearest. The beam widths of the
upper levels have not been tuned.

## Keeping the limit

Calibration knew nothing of bytes and chose 216 to 324 groups on `sift`, about 1.3 to 1.9 MB. The tables
below come from an offline evaluation of stored indexes: the additional lists, at k = 1,000 / 3,000,
for a mean recall of 0.925 with exact distances, against a scan of all list centroids. They use 1,000
unseen queries, all of `sift` and 5M vectors of the generated preset.

### The router's beam

The router scanned 24 group centroids for each group that it returned, which at 324 groups is all of
`sift`'s. It now scans 10, and stores the ratio, so that an old version keeps its answers.

| Ratio | `sift`, 192 groups: router, total | Lists | Preset, 128 groups: router, total | Lists |
| --- | --- | --- | --- | --- |
| 24 | 446 KB, 1,203 KB | +1.8% / +2.9% | 144 KB, 392 KB | +2.6% / +4.9% |
| **10** | 199 KB, 957 KB | +1.8% / +2.9% | 71 KB, 320 KB | +2.6% / +5.0% |
| 7 | 147 KB, 905 KB | +1.9% / +3.0% | 51 KB, 300 KB | +2.8% / +5.4% |
| 5 | 111 KB, 869 KB | +2.0% / +3.1% | 38 KB, 288 KB | +3.5% / +6.8% |

### Choosing better groups

Each row scores as many lists as 128 groups of 48 hold.

| Option | `sift` | Preset | Verdict |
| --- | --- | --- | --- |
| Before | +4.8% / +7.3% | +2.6% / +4.9% | |
| Group centroids in float32 | +4.7% / +7.0% | +2.5% / +4.7% | No gain |
| The best of 6 to 11 other bias formulas | +4.6% / +6.9% | +1.9% / +4.5% | No gain |
| 2 principal directions for each group | +3.6% / +5.7% | +1.6% / +3.1% | Triples the router |
| 8 principal directions | +2.9% / +4.8% | +1.2% / +2.4% | Nine times the router |
| Groups of 24 lists | +1.9% / +3.2% | +1.4% / +2.7% | With its anchors and router it scans about what 192 groups of 48 do, which lose as little |
| **A group count proportional to the square root of the query's need** | +2.8% / +4.6% | +1.4% / +3.0% | Adopted |

Under inner product the [new list scores](list-ranking.md) doubled the loss, to +5.6% / +9.4%. A group
mixes long and short lists, and its mean describes the short ones, which no query reads. Weighting the
mean by the 3rd, 8th and 16th power of a list's norm gives +2.1% / +4.7%, **+0.6% / +2.3%** and +0.8% /
+2.3%.

Not built: fewer bits, since 4 bits already cost 1.4% of the lists on `sift`; and a first pass over part
of the code, since a list's score would then depend on which other groups its shard holds.

### A fixed count was not enough

I first rejected the adaptive count as a gain of 1%, and shipped a fixed count under the limit (b9f36a8).
On `sift` that cancelled the whole gain of the new list scores. The tables above measure the mean, but
the loss falls on hard queries, and the tail rule then raises the count of all. Full builds, on 2,000
unseen queries:

| `sift` | Groups | Routing MB, mean (largest) | Lists, k = 1,000 / 3,000 | Largest count |
| --- | --- | --- | --- | --- |
| `baseline` | 216 / 324 | about 1.3 / 1.9 | 150.3 / 243.4 | 506 / 602 |
| New list scores, fixed count under the limit | 183 | 0.93 (0.97) | 150.3 / 244.3 | 619 / 863 |
| **The same lists, count by difficulty** (afaa75b) | 161 for a typical query | 0.95 (1.73) | 136.0 / 226.2 | 446 / 569 |

The limit therefore applies to the mean, which is what a budget of RAM bandwidth needs. The scores of
the 48 nearest groups predict difficulty well enough: offline, a count derived from them lost +0.9% /
+1.7% at 192 groups, and one derived from the list scores +0.9% / +1.6%. That first pass is the one that
finds a query's home, and its bytes are counted although the second pass finds them in the CPU cache.

### Time

Scoring 200 `sift` groups that are not in the CPU cache, and selecting 900 lists. Medians of 4,000
queries on a loaded machine; the scores are bit-identical.

| Change | µs |
| --- | --- |
| Before: the next block prefetched in one burst | 205 to 291 in nine runs |
| Prefetches between the multiplications, two vectors at a time, sort keys instead of pointers | 181, one run |
| **+ both ends of every block prefetched first**, which overlaps the page walks | 118 to 226 in ten runs, median 144 |
| Those prefetches eight blocks ahead instead, and primary counts prefetched after the scan | 148 to 183 against 121 to 138, four alternating runs |
| Not adopted: the blocks in huge pages (`MADV_COLLAPSE`) | 126 to 180 against 205 to 226, three alternating runs |

The router itself went from 43-54 µs to 17-26 µs, mostly by its narrower beam. What remains is address
translation and RAM latency: by its instruction count the arithmetic needs about 15 µs. Huge pages would save about 2% of a
query's CPU, but need an arena for each loaded shard.

### A tree of 100 million lists

`routing_benchmark 100000000 8` now measures both steps of routing. Generated 64-d inner-product items
stand for the list centroids of about 4 billion vectors, in 2.1M groups and 100,202 partitions. The router
takes 137 MB and the group blocks 5.0 GB. One run of 300 queries, at a load average of about 80, with the
same group count for every query:

| Groups | MB scanned | µs | Share of the exact best 200 lists | The same with 2.5M lists |
| --- | --- | --- | --- | --- |
| 128 | 0.43 | 121 | 0.796 | 0.913 |
| 256 | 0.84 | 196 | 0.913 | 0.961 |
| 320 | 1.04 | 272 | 0.936 | 0.970 |
| 512 | 1.64 | 344 | 0.966 | 0.983 |
| 1,024 | 3.24 | 758 | 0.985 | 0.995 |

A tree 40 times larger costs 14% more bytes for a given group count, but misses twice as many lists
within 1 MB. At 200 billion vectors calibration may therefore have to exceed the limit. A run with 250M
lists was stopped for lack of CPU time; it would have fitted in RAM.
