# A region that the log lacks missed the target

Found by the developers, and measured by an independent tester (all models).

**Symptom.** Of two synthetic regions of 20,000 rows, the one that the log lacks got 0.67 at k = 100 until an audit corrected it.
Negated queries got 0.87 on `rec`. The quarter of `rec`'s users farthest from a log of 60% of them got 0.72.

**Causes.** The probe model extrapolated, and its rule for outliers saw only the distance to the best list, which is small in a dense
region. The codes were also chosen for the log alone: with 16 times the lists, that region stopped at 0.897, and negated queries on `text` at 0.885.

## Fix

Calibration stores three bounds. A query beyond one reads four times its lists, within the model's limit. If it is also beyond the whole
sample, it repeats its search with twice the lists and groups until few results are new.

| Bound | Held-out queries beyond it | Detects, at a bound of 1% |
| --- | --- | --- |
| The distance to the nearest anchor | 0.2% | 43% of those `rec` users, 65% of such `text` queries |
| The Mahalanobis distance of the features of the best 64 lists | 0.5% | 72% of those `rec` users |
| The score of the best list | 0.2% | 97% to 100% of negated queries |

The undetected queries of such traffic are its easier ones, and the detected ones end near 0.96, so the mean holds.

A tester (a model) found that 10 logged queries of the hard region among 2,000 brought the bug back: they widened the bounds, but were too few to be fitted.
The bound of the features now omits every query whose four nearest ones miss over 1.25 times the allowed rate with the fitted model. That gives 0.98 for up to 0.5% of the log,
also with a filter. [The fit](rare-hard-region.md) covers larger shares.

The codec pilot also measures each of up to ten clusters of held-out rows and, under `ip` and `cosine`, the negated queries. Their codes may
use the whole miss budget, or 70% of it below k = 100. Real indexes lost 0.64 to 0.85 of what the pilot measured for them.

Each row is one build of at most 150,000 rows with a seed that did not choose the signals, and 300 queries.

| Traffic | k | Before, other seed | After | Lists, relative to the log's queries |
| --- | --- | --- | --- | --- |
| The second synthetic region | 100 | 0.673 | 0.981 | 11 |
| The same as 5% of the rows, `ip` | 10 | | 0.929 | 29 |
| The farthest quarter of `rec`'s users | 1,000 | 0.717 | 0.903 | 0.8 |
| Of `text`'s queries | 1,000 | 0.870 | 0.931 | 1.8 |
| Negated, `rec` | 1,000 | 0.868 | 0.947 | 30 |
| Negated, `text` | 1,000 | 0.837 | 0.933 | 22 |
| | 10 | 0.764 | 0.920 | 65 |

## Rejected

| Option | Why |
| --- | --- |
| Appending 200 rows to the log | 0.895 for the region, and items [say nothing about users](../embedding-spaces.md) under `ip` |
| Repeating the search beyond the inner bounds | Built. A tester (a model) found that the 99.9th percentile of ordinary queries rose from 321 to 1,236 lists |
| That with bounds of 1% each | The log's own queries would read 12% to 20% more, in a replay |
| The features of the nearest groups, which need no scoring step | They detected 17% of those `rec` users |
| The late share of every query's scan | It detected no negated query, and every scan would pay for the statistics |
| A margin in the codes for negated queries | 5 bits instead of 4, and 20% to 25% more bytes for every query of `rec` and `text` |

**Cost.** About 1% of the log's own queries read more lists, and under 0.1% further batches if the fit has thousands. `text` gets 4 bits instead of 3.5, and the two synthetic regions 5.6 instead of 2.4.
See [the totals](../cost-of-corrections.md).

**Negated queries on all of `text`** still got 0.890, with 4.2% below 0.80. A third of them were beyond an inner bound only, and their predicted count was already
the model's limit, so they got no further list. Such a query now checks its results too, which gives 0.918 with 2% below 0.80. About 0.1% of the log's own queries
then read 1,024 lists instead of about 300. With [precise lists](denied-region.md) it is 0.957 with 0.5%, for 3.4 times the lists.

Those figures are with error estimates for such queries too, with which 512 lists take 20 ms, so 0.24% of a benchmark's requests missed their deadline. Within the
outer bounds the check now runs without them, in about 6 ms. On 1 million rows, the affected generated queries get 0.932 (0.902 without the check), and
all negated `text` queries 0.927 (0.929 with errors).

**Open.** Without precise lists, a query much farther from all rows than they are from each other can need more bits than any substitute shows: 0.66 at k = 10
under `l2`, and 0.64 at k = 1 under `cosine`, until the audit's rebuild. A shift that stays within all three bounds is also left to the audit:
0.83 for a narrow topic that a search for a low recall found. The bounds do not detect it, so these attempts applied to every query, and were rejected for their cost.
Each row has the result of such a search over 240 topics at k = 100, on 30,000 rows.

| Lists | That topic | Ordinary queries | Their lists |
| --- | --- | --- | --- |
| As predicted | 0.843 | 0.930 | 22.5 |
| 1.5 times as many | 0.869 | 0.970 | 33.0 |
| Twice as many | 0.915 | 0.984 | 44.0 |
| Doubled until few results are new | 0.943 | 0.992 | 62.7 |

Queries without the noise of 85% that their log had are nearer to their best list than the sample, so that score also has a lower inner bound. At k = 1,000, it raised
100,000 rows of `text` from 0.883 to 0.901, and 60,000 of `rec` from 0.892 to 0.907, for 0.4% more lists of ordinary queries. 3.3% of those `rec` queries, instead of 7.3%, stayed below 0.80; see [the minimum list count](noisy-log-tail.md).

A build without `--queries` has the same limit. With 15 variants of each item, its rows are easier than new queries, and those within the bounds had 0.88 at k = 10,
where the rows had 0.96. The build has no information about such queries, so only the margins above could cover them.

**Tests.** `test_unsampled_queries.py`, `OnlyQueriesUnlikeTheSampleReadASecondBatch`, `QueriesOutsideAnEasySampleGetEnoughBits`,
`ASparseQueryChecksItsResultsIfTheModelLimitsItsLists`, `test_precise_lists.py`, and the
expected failures in `test_known_issues_recall.py`.
