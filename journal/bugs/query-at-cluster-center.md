# A query near the mean of the rows missed the target

Seen once by an independent tester, and reproduced by a developer (both models).

**Symptom.** Under `l2` with the default options, the mean of 30,000 Gaussian rows of 8 dimensions got 0.40 at k = 10 and 0.63 at k = 100. Centered rows got 0.80 at
k = 100, and the scorer counted ties as hits, so neither rounding nor ties explain it. From 16 dimensions, and on `text` and `rec`, such queries reached the target on average.

**Cause.** Many lists are about equally far from the center of a cluster, so the query needs several times the predicted count. With a low intrinsic
dimension, its scores are within all [bounds of the sample](region-absent-from-log.md).

**Fix.** A further bound applies to the query's distance from the affinity-weighted mean of the anchors, relative to that from the nearest one. A query below the 0.2%
quantile of the sample, and below half the distance, repeats its search until few results are new. Stored versions have no such bound, and keep their answers.

Queries at 1% of the usual distance from the center, with a seed that did not choose the bound:

| Data | k | Before | After | Lists of ordinary queries |
| --- | --- | --- | --- | --- |
| One Gaussian of 8 dimensions | 10 / 100 / 1,000 | 0.78 / 0.83 / 0.84 | 1.00 / 0.99 / 1.00 | Up to 1% more |
| Three, with 200,000 rows | 10 / 100 | 0.89 / 0.72 | 0.99 / 0.99 | The same |
| 8 principal components of `text` | 100 / 1,000 | 0.92 / 0.88 | 0.97 / 1.00 | The same |

| Rejected | Why |
| --- | --- |
| Four times the lists in one batch | The first case got 0.70 |
| A lower bound of the anchor distance | It does not detect the mean of one cluster |
| A lower bound of the sum of squared affinities | It detects a third of the centers of three clusters |

**Cost.** Up to about 0.2% of ordinary queries take a second batch. This bound usually misses the center of a cluster with under about ten anchors.
With three clusters of 50,000 rows and a log of 400 queries, the centers had 0.64. Ten other layouts of 4 to 30 clusters, with 500 to 6,000 queries, had at least 0.94.
Repeating those three centers caused a recalibration after one audit, and they then had 0.95.

A simulation of the bound with 200 fit queries and 20 seeds shows what more anchors would detect:

| Queries for each anchor | 24, as now | 12 | 6 | 3 |
| --- | --- | --- | --- | --- |
| Centers of 3 clusters | 2% | 3% | 95% | 100% |
| Centers of 10 clusters | 0 | 0 | 0 | 3% |

So a cluster needs about ten anchors and 60 queries, whatever their ratio. This was not built: it helps only a narrow range of logs, and the regressions share the anchors.

**Small clusters.** Calibration now finds such centers itself. It shifts each anchor to the mean of the queries around it, and keeps the 16 largest clusters
with at most 240 queries and a low intrinsic dimension. A [shortfall region](../shortfall-regions.md) covers each center, up to 0.63 times the distance of the nearest query.
The three centers above rose from 0.64 / 0.66 to 0.98 / 0.99 at k = 10 / 100, with 64 lists instead of 8. Ordinary queries read the same lists, there and in two layouts with new seeds,
whose centers already had 0.94. A simulation with 20 seeds gives the share of the centers, and of the ordinary queries, in a region:

| Dimensions | One cluster, 200 fit queries | Three, 200 | Six, 200 | Ten, 1,000 |
| --- | --- | --- | --- | --- |
| 4 | 70%, 0.11% | 58%, 0.24% | 23%, 0.30% | 55%, 0.18% |
| 8 | 100%, 0.01% | 97%, 0.04% | 68%, 0.06% | 100%, 0.03% |
| 12 | 100%, 0.01% | 95%, 0.01% | 54%, 0.01% | 96%, 0.01% |
| 32 | 15%, 0 | 10%, 0 | 3%, 0 | 5%, 0 |

The mean of about 30 queries is often too far from the center, which is then left to the bound and the audit. Stored versions get the regions with their next calibration.

**Tests.** `test_queries_near_the_mean_of_the_rows_reach_the_target`, `test_queries_near_the_center_of_a_small_cluster_reach_the_target`.

## Means of queries on trained embeddings

With [jointly trained lists](../joint-training.md), the mean of 20 or 200 `tower` queries reached 0.77 to 0.79 on 100,000 rows, without an error,
where release 0.4.0 had 0.89 to 0.91. Such a mean read half the lists of an ordinary query. Its ratio is about 0.75 to 0.82, and the log's are
above 0.9, so the limit of 0.25 hid it.

The bound is now also at least the outer limit of the sample's ratios, just below their minimum. The 0.2% quantile without the limit was not tried:
it would give 0.2% of ordinary queries several times the lists, which is twice the miss budget.

| Mean of | Before, k = 100 / 1,000 | After | Lists after |
| --- | --- | --- | --- |
| 5 | 0.82 / 0.84 | 0.89 / 0.89 | 415 / 636 |
| 20 | 0.79 / 0.77 | 0.97 / 0.97 | 517 / 1,138 |
| 200 | 0.77 / 0.79 | 1.00 / 1.00 | 531 / 1,107 |

Each figure is from 100 queries on one build. Means of a few queries are detected only in part, and are left to the audit. On Gaussian data no mean
missed the target, so `test_means_of_many_queries_count_as_outside_the_sample` checks the detection.

That bound raised a default build's mean bytes at k = 1,000 above 1.5 times those of a narrow one in `test_default_tiers.py`, so it is now 1.3 times
as far from the median. Means of 2 vectors get 0.88 with either of these:

| Margin | Mean of 5 | Of 20 | Of 200 | Tests |
| --- | --- | --- | --- | --- |
| **1.3** | 0.83 / 0.85 | 0.89 / 0.89 | 1.00 / 1.00 | One query with tied distances is flagged, which its test now tolerates |
| 1.6 | 0.83 / 0.85 | 0.78 / 0.80 | 0.93 / 0.94 | None is flagged |

A [measured correction](pooled-queries.md) has since replaced this bound and its margin.
