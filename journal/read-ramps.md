# The width of the read ramps

After [the changes for scale](training-at-scale.md), 10M rows of the preset read 0.57 MB per query, against 0.48 with release 0.4.0. Those
figures came from different methods, so both releases built the same input first. Cells are the gate's mean lists of 8 KiB at k = 1,000 / 3,000,
and its mean recall at k = 1,000.

| Preset | 0.4.0 | Before this change |
| --- | --- | --- |
| 2M | 37.4 / 86.6; 0.910 | 39.1 / 82.3; 0.913 |
| 10M | 35.5 / 81.0; 0.909 | 49.7 / 90.3; 0.927 |

The regression is real, is largest at the smallest k, and grows with the rows.

## Method

Earlier options were compared by the mean of each query's own need, which hides the rule for the hardest 1%. Here a throwaway driver
also fitted the product's probe model to 4,600 unseen queries, with exact distances, all groups and a target of 0.91. A pair is the mean of its list counts at k = 1,000 / 3,000,
from one run. The driver halves the rows, k and the list capacity. The preset stands for 2M rows, where a real build read 39.1 / 82.3, and the other sets for 800,000.

| | Preset | `tower` | `rec` |
| --- | --- | --- | --- |
| Before | 40.1 / 79.4 | 91.8 / 179.9 | 71.0 / 142.4 |
| No routing steps and no trained biases | 57.7 / 102.5 | | |
| More candidates, for the queries that a row's copies do not cover | 40.1 / 79.7 | | |
| Read ramps at 0.43 of the ranks | 32.5 / 80.2 | 94.6 / 189.7 | 67.3 / 148.0 |
| Ramps from 0.02 to 3.5 needs instead of 0.1 to 5 | 34.9 / 80.4 | 93.4 / 186.9 | 67.8 / 147.5 |
| A ramp up to a third narrower for a query's best results | 36.0 / 78.0 | 93.2 / 183.9 | 71.7 / 144.8 |
| **Up to 72% narrower, and less for a row with few queries** | 33.8 / 78.6 | 92.1 / 181.0 | 70.1 / 140.9 |

Each further row changes one thing in the chosen one.

| | Preset | `tower` | `rec` |
| --- | --- | --- | --- |
| Final cells moved 70% toward the formula of 0.4.0 | 33.5 / 77.4 | 92.7 / 180.4 | 70.4 / 139.6 |
| A ramp follows 30% of the query's own need instead of 80% | 34.1 / 78.3 | | |
| The same, with more weight for hard queries | 34.1 / 78.6 | | 69.3 / 142.7 |
| Half the routing step | 34.8 / 80.8 | | |
| More room for popular rows; none | 34.0 / 78.9; 37.5 / 80.9 | | |

## Why

A read ramp is the probability that a training query reads a list, and it falls to 0 at five times the query's need. Its width is a regularizer. With the ramps from 0.02 to 3.5, unseen queries
need 21% more lists than logged ones on `tower` and 26% on `rec`, but only 4% on the preset. A typical result of the preset has 4,000 to 16,000 training queries,
against 500 to 1,000 on the other two, because few of its rows are ever results. There the width is only an error: a list at rank 100 counts as covering a result that k = 1,000 needs within 30 lists.

So a ramp now shrinks with the depth of the result and with the row's number of queries. It needs no message and no stage.

I had expected the candidates to be the cause, since 0.4.0 took them from the queries' routes, and then the hard queries' own ramps. Both were wrong; the commits that
tried them are reverted. Keeping the better of trained and untrained routing, the obvious safeguard, would never choose the untrained one.

## Full builds

The gate's mean lists at k = 1,000 / 3,000, and the MB for k uniform between them, from one build each.

| | 0.4.0 | Before | Now |
| --- | --- | --- | --- |
| Preset, 10M | 35.5 / 81.0; 0.48 | 49.7 / 90.3; 0.58 | 43.8 / 92.8; **0.55** |
| `tower`, 1M | | 123 / 240 | 124 / 242 |
| `tower`, 10M; now with `--keep-mean` | | 248 / 462; 2.95 | 239 / 456; 2.88 when served |
| A cosine two-tower model, 4M | 143 / 259 | | 132 / 243; 1.56 |

The cosine lists have 8 KiB now. Those of 0.4.0 have at least that; their size was not recorded. Its build took 404 CPU µs per vector, against 571 now.

**The change removes only a quarter of the regression.** The 10M build was then recalibrated with forced options. A recalibration draws other queries, so compare these rows only with each other.

| Preset, 10M | Lists | Routing MB |
| --- | --- | --- |
| No redundancy penalty, which the pilot chooses here but not at 2M | 40.0 / 85.8 | 0.28 / 0.38 |
| A penalty of 0.25 | 38.2 / 82.1 | 0.28 / 0.38 |
| Of 0.5 | 37.4 / 86.3 | 0.28 / 0.37 |
| Of 0.25, and 160 groups instead of 64 to 92 | 37.1 / 84.5 | 0.59 |

The pilot tries only 0.5, and only at the largest k. Choosing among several strengths at all knots could save 2% to 4%, and was not built. Group routing is not the cause.

## What remains

At an emulated 10M rows the chosen rule needs 32.0 / 76.0 lists for each query's own need, but 42.3 / 84.9 with the probe model. The worst queries lie next to the most popular
topic. Its lists fill their first 20 to 60 ranks and repeat each other, while 30% to 80% of their results are in another topic. The scores of the lists do not show that.

| Further features of the probe model, in a simpler fit at k = 1,000 | Preset, 10M | `rec` |
| --- | --- | --- |
| None | 45.0 | 90.2 |
| The number of distinct ranges of list ids among the best 8 to 128 lists, which stand for groups and partitions | 41.1 | 95.0 |
| The query vector, which the product's anchors approximate | 43.3 | 74.9 |

The first would change the stored model, and was not built.

Other suspects, which only builds of 10M rows can test, are the limits on a row's effort and on a partition's room for copies. The 128-d preset, whose calibration failed on 40 nodes, was not examined.
