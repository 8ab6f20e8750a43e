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

`routing_benchmark base.u8bin query.u8bin 4000000` treats four million `sift` vectors as group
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
