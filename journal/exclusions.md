# Recall with exclusions and denials

## Problem

Calibration ignored exclusions, and a request read the lists of k + 3e for e excluded ids. On 500,000
generated rows at k = 1,000, excluding the nearest 1,000 gave a recall of 0.872, and 0.800 for the hardest
fifth. Conversely, denied ids raised every query's list count even if none was in the index.

## Precision

The codes misrank a fixed share of the k + e results, all near the last rank, so their miss rate grows by
(k + e) / k. For k = 1 and e = 10,000 that needs about 17 bits, so a default build has the raw encoding.
A second plane of bits that only such requests read would spare the others, but needs a new list format.

| Limit of the pilot's miss rate at k = 10, times (k + e) / k | `sift` | `text` | `rec` | Generated |
| --- | --- | --- | --- | --- |
| No exclusions | 370 | 269 | 269 | About 210 |
| 0.081 | 471 | 302 | 302 | 235 |
| 0.118, or 0.100 under the inner product | 370 | 272 | 271 | 235 |

Cells are bytes of lists per row for k = e = 1,000. The first limit cost 10% of the bytes per query or
more, and left much unused: with many lists, a distance is the mean of more copies than the pilot's three.
The generated set needs its half bit. So does all of `rec`, unexpectedly: its hardest queries are limited
by the codes, and k = 2,000 reads 1.85 MB without the half bit and 1.51 MB with it. The chosen limit is
**0.118, or 0.081 under the inner product**.

The limits were checked up to 2.15M rows, and on the densest 6%
of 10M generated rows. They have little margin, so the first repeat of a build now adds 0.5 bits, not 1.5.

## Lists

A round of calibration finds the probe k, whose groups and lists such a request reads. One ranking for
each probe k scores all pairs of k and e. I expected the nearest rows to be the worst case, but the
previous answer is worse (0.915 against 0.925 on `text`), because it leaves the neighbors that routing
missed. Both are calibrated.

The shared ranking was at first deeper than a node's scan, which selected k + e results. On the generated
set, the hardest fifth was calibrated at 0.90 and got 0.876. With several times the usual lists, a cutoff
30% beyond the last result keeps only the underestimated copies. Both now select the same larger number.

## Denials

| Option | Problem |
| --- | --- |
| Plan for the expected number of denied results | Charges queries for ids that are far away or absent |
| Estimate that number from a sample of the index's ids | Still charges every query for a denied region |
| Repeat the scan when denied ids appear | More than doubles the reads under a uniform denial of 5% |
| **Read only the further lists, and merge them with the first answer** | One more round trip |

Only the gate applies the denylist. A model fitted under it would be wrong once ids are allowed again.

## Build time

CPU seconds for 20,000 rows of 32 dimensions went from 13.5 to 14.8 with defaults, and from 1.6 to 4.2 with
`--k-range 10:20`, whose ground truth is now 10,000 deeper. For 2,000 rows, from 1.1 to 1.3 and 0.2 to 0.4.

## Default builds

With a precise tier, each knot has one exclusion point, at e = k. `GetProbeK` still gave every knot the absolute count, took the largest
result of all lower knots, and interpolated linearly. The figures above are from builds without tiers, so none of this showed.

| Lists relative to a plain query, k = 1,000 | Before | After | Change |
| --- | --- | --- | --- |
| 200,000 rows of `rec`, 5% of them seen | 5.12 | 1.08 | Each knot gets the same share of its k, and the interpolation is convex |
| The same, with a fifth of the results seen | 5.60 | 1.61 | The same; the recall is 0.960 |
| 1M rows of `text`, page 2 | 24.3 | 3.86 | Only the two nearest knots count. That of k = 3 had a probe k of 59,908 |

Scans also yielded as many results as there were excluded ids, and up to 30,000. They now have room for 4,096 or 2 k of them.

**Page 2 misses its goal of 3.3.** One probe k serves all queries, and the hardest twentieth sets it, with two standard errors. Cells are the
ratio of the lists, and the recall of all queries, of the easiest fifth and of the hardest; 100 queries:

| Probe k | `tower` 1M | `rec` |
| --- | --- | --- |
| 3,000 | 1.91: 0.865, 0.897, 0.849 | 1.65: 0.883, 0.904, 0.849 |
| 4,000 | 2.31: 0.892, 0.926, 0.868 | 2.02: 0.910, 0.937, 0.869 |
| 6,000 | 3.04: 0.917, 0.949, 0.889 | 2.71: 0.934, 0.961, 0.892 |
| 8,000 | 3.70: 0.929, 0.957, 0.900 | 3.36: 0.945, 0.970, 0.902 |
| 12,000 | 5.22: 0.942, 0.964, 0.918 | 4.79: 0.955, 0.976, 0.915 |

If each fifth got just its own probe k, the ratio would be about 3.0 and 2.6, and about 4 with the margins. That needs a `ProbeLink` in each
exclusion point, and was not built. Weighting a row's copies by their errors added at most 0.002 of recall.
