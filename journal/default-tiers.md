# Two tiers for a default build

**Problem.** A default build promises k = 1 behind 10,000 excluded ids. No code ranks that, so it stored raw vectors, and every query paid:
4 to 17 times the bytes of a *narrow* build, with `--k-range 1000:3000 --max-excluded-ids 1000`.

**Design.** The codes are sized like those of the narrow build. The precise lists are always raw, and have calibrated counts, which a query
scales by its predicted difficulty. Calibration decides which requests the codes can answer. A smaller k reads the precise lists in its
first batch, and a displaced answer in its second, since only a scan shows what excluded ids displace.

MB per query on the gate's held-out queries, from one build each, before the changes to training and to the inner product's space:

| Data | k = 1,000: raw, narrow, **tiered** | k = 1: raw, **tiered** | k = 10 | k = 100 |
| --- | --- | --- | --- | --- |
| An eighth of `rec` | 3.85, 0.44, **0.44** | 0.76, **0.12** | 0.84, **0.14** | 1.33, **0.17** |
| A quarter of `text` | 2.94, 0.35, **0.35** | 1.01, **0.12** | 1.12, **0.13** | 1.42, **0.15** |
| `tower`, 250,000 | 7.66, 1.05, **1.03** | 1.56, **0.24** | 1.75, **0.29** | 2.88, **0.38** |
| `tower`, 1M | 13.42, 1.50, **1.52** | 1.90, **2.93** (precise) | 2.28, **0.51** | 4.35, **0.57** |
| 50,000 x 384, generated | 18.22, 1.06, **1.03** | 1.38, **0.60** | 1.64, **0.21** | 2.50, **0.22** |
| 100,000 x 64, in groups of 10 close variants | 2.56, 0.38, **0.38** | 0.58, **0.70** (precise) | 0.59, **0.12** | 0.79, **0.13** |
| 20,000 x 32 | 0.80, 0.15, **0.19** | 0.25, **0.12** | 0.27, **0.13** | 0.35, **0.14** |
| 3,000 x 16 | 0.25, 0.06, **0.06** | 0.13, **0.03** | 0.13, **0.03** | 0.13, **0.03** |

## Options

| Option | Result |
| --- | --- |
| Size the codes for k = 1 without exclusions | k = 1,000 reads 1.16 MB on `tower` 250,000, and 0.18 on 20,000 x 32. Not chosen, but it is the first thing to try for k = 1 on `tower` 1M |
| Rerank candidates by id | Not built. It is a dependent read, and a third batch behind removed rows |
| Float32 precise lists | By arithmetic, two replicas of 128 dimensions leave less than one copy of the codes within the flash budget |
| 16-bit values | Not built. The estimated error behind 10,000 rows is 0.4 ranks, which k = 1 cannot afford |
| **20-bit values around each list's median** | Under two thirds of the bytes. In `FixedPointEncodingTest`, under 3% of the first 10,000 ranks differ from float32's |

Precise lists came from a bisection into equal halves. In a NumPy prototype on 30,000 rows, these many lists held 93% of the first 10 neighbors:

| Clustering | `rec` | `text` | Variants |
| --- | --- | --- | --- |
| Bisection | 92 | 36 | 51 |
| And six rounds of swaps | 36 | 20 | 34 |
| Or of a greedy assignment by regret, to full lists | 30 | 20 | 35 |
| **The same with 3% free entries**; the build runs four rounds | 31 | 18 | 24 |
| The same with 10% | 30 | 19 | 29 |

## What failed

- Codes that cannot reach the target at k = 1 made the pilot raise the counts of every k, and the fit took 687 µs per vector on the variants.
  Moving such a k after the pilot left 135.
- At k = 1 behind one excluded row, the gate measured 0.88 and the build started again. The codes also decide whether a row counts
  as displaced, so the gate now moves that k to the precise tier.
- **Builds are slower.** An eighth of `rec` took 268 CPU seconds against 245 with 0.4.0, and `tower` 1M 942 µs per vector against 839. Builds of 3,000 to 100,000
  rows of up to 64 dimensions took 1.3 to 1.5 times as long, before the deep cases were limited to two fifths of the queries. These are single runs on a
  loaded machine, and the first two include the new id index. The round for exclusions measures both tiers, and is the largest increase on `rec`.

The bytes of displaced answers, and their fan-out in a sharded fleet, were not measured.

**Tests.** `tests/test_default_tiers.py`, `FixedPointEncodingTest`, `RefineClustersTest`.

## The rules in detail

These are the rules of release 0.5.0.

Quantization misranks a fixed share of the k + e nearest rows of a request that excludes e ids, and those
misses all fall among its k results. `--max-excluded-ids` decides which lists supply that precision:

| `--max-excluded-ids` | The codes are sized for | The precise lists answer |
| --- | --- | --- |
| The default, at least 10,000, or at least 500 times the smallest k | k from 1,000, or from a tenth of the largest k, behind k removed rows: about 2.5 to 4 bits per dimension | Deeper results, and each smaller k at which calibration finds the codes too coarse. This is a *precise tier* |
| Fewer | Every k and exclusion, with about a bit more for each doubling of (k + e) / k | Only queries that calibration does not cover |

Larger entries get fewer copies, so that two replicas of the lists take at most 1,150 bytes per vector, and
proportionally more above 128 dimensions. So may those of a large fleet. `--copies` overrides both.

A request beyond `--max-excluded-ids` is refused. Within it, excluded and denied ids cost what they displace, not what they
number:

| Removed ids before the k-th result | The query reads |
| --- | --- |
| Up to one in 50 results, as with seen items that are far from the query | The same lists as without them |
| More, as on page 2 | A second batch with the lists of a larger k. If all of `exclude_ids` would raise that k by at most half, the first batch has them |
| More than calibration covers | Further batches until its own estimate meets the target |

Calibration covers up to 10,000 of the nearest rows, the previous answer for k = e, and the first 8 to 32 successive pages. Later pages can take
hundreds of times the reads of page 1, so allow a longer timeout.

A precise tier is always raw, so no query is refused for its precision, and its list counts are calibrated. A k that `build` marks as
`precise` reads it in the first batch. An answer that removed rows displace reads it in the second. With `--no-precise-lists`, the
main lists must have that precision, which by default makes them raw.

Raw precise lists store float32 components as 20-bit fixed-point values where that leaves the main lists more copies. The error is about the
tolerance of a tie.

Without a precise tier, a build gives the precise lists the finest encoding with which the version's replicas fit the flash budget of
1,150 bytes per vector. If none fits, or the index has attributes, the version may take up to half of its
drive quota, and `build` warns when that exceeds the budget. `build` and `versions` print the resulting precision.

| Precise lists | They rank the results behind about |
| --- | --- |
| Raw, or none needed because the other lists are raw | Any number of removed rows |
| Up to 12 bits per dimension, and at least 3 more than the other lists | 100 × k rows at 12 bits, and half as many for each bit less |
| None, with `--no-precise-lists` or too little space | 3 × k to 5 × k rows, or `--max-excluded-ids` |

In the table, k is that of the request.

Precise lists have no copies, so a small k that needs them can read 1.5 times the bytes of a build with `--encoding raw`.
