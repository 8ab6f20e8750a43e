# The mean of several queries missed the target

Found by an independent tester (a model).

**Symptom.** On 100,000 `tower` rows, the mean of 2 to 20 queries reached 0.84 to 0.89 without an error. With half of the log's mean subtracted from all
queries, the mean of 200 reached 0.55. The norm of the mean made no difference.

**Cause.** A mean keeps what the queries share, and its other components shrink. It then needs rows that few single queries need, for which the lists are
not trained. Its centroid scores stay within the [bounds of the sample](region-absent-from-log.md), and the regression predicts the usual count or a lower one.
A bound on the distance from the center of the anchors, with a margin of 1.3 that two tests had chosen, detected only means of 20 or more, on one dataset.

**Fix.** The fit round also measures up to 800 means of 2, 4, 16 and 64 pilot queries, at the knots from k = 100 to 1,000.

- A mean has no exact neighbors, so its recall is relative to a search of 16 times the largest list count. A quarter as many sample queries are measured
  both ways, and their difference corrects that recall.
- If no size misses the target by three standard errors, the model is unchanged.
- Otherwise a logistic regression on four distances from the sample gives the odds that a query is a mean. The list count grows with their square root, up to
  four times. A query with higher odds than any of the sample checks itself.
- The fit chooses the lowest constant factor with which every size reaches the target by two standard errors. The sample's own lists may grow by 5%.

The margin of 1.3 and its bound are deleted. Recall at k = 100 / 1,000 of 300 means, on one build of 100,000 rows for each cell:

| Mean of | `tower`, before | After | Half centered, before | After |
| --- | --- | --- | --- | --- |
| 1, and its lists | 0.915 / 0.908; 33.4 / 80.7 | 0.915 / 0.909; 33.6 / 81.2 | 0.911 / 0.908; 23.8 / 65.9 | 0.915 / 0.913; 25.4 / 71.1 |
| 2 | 0.868 / 0.884 | 0.905 / 0.919 | 0.882 / 0.892 | 0.903 / 0.914 |
| 5 | 0.837 / 0.849 | 0.946 / 0.958 | 0.813 / 0.860 | 0.922 / 0.938 |
| 20 | 0.887 / 0.883 | 0.949 / 0.961 | 0.687 / 0.771 | 0.987 / 0.994 |
| 200 | 0.953 / 0.960 | 0.955 / 0.960 | 0.552 / 0.695 | 0.992 / 0.993 |

On `rec` the means already reached 0.911 or more, and every list count stayed the same. Six synthetic datasets of 24,000 rows that did not choose any constant
had a lowest recall of 0.80 to 0.88 before, or 0.92 for one, and 0.939 or more after, with the same lists for single queries.

With a million `tower` rows and `--k-range 1:3000`, at k = 10 / 100 / 1,000, for 2,000 single queries and 200 means:

| Mean of | Recall before | After | Lists before | After |
| --- | --- | --- | --- | --- |
| 1 | 0.927 / 0.918 / 0.909 | 0.928 / 0.919 / 0.910 | 41.6 / 51.8 / 133.7 | 42.2 / 52.6 / 135.8 |
| 2 | 0.872 / 0.859 / 0.870 | 0.913 / 0.908 / 0.919 | 63 / 90 / 219 | 241 / 332 / 648 |
| 5 | 0.850 / 0.852 / 0.856 | 0.990 / 0.987 / 0.991 | 76 / 112 / 239 | 2,123 / 3,035 / 5,385 |
| 20 | 0.931 / 0.906 / 0.888 | 0.977 / 0.981 / 0.979 | 351 / 478 / 809 | 1,121 / 1,667 / 2,619 |

A million `rec` rows got no correction. Their means reached 0.911 or more, except 0.898 for means of 20 at k = 10, which is within sampling error.

**Cost.** Means that check themselves read far more than they need. Their counts suggest that the estimate of the codes' misses sends them to the precise lists.
That check stays, because a relative recall does not measure the codes.

| Rejected | Why |
| --- | --- |
| The same factor without a measurement (simulated) | Single queries read 2% to 7% more on `rec` and `text`, whose means need nothing |
| Only the distance from the sample's mean (simulated) | Half centered, means of 2 to 5 stayed at 0.87 to 0.90 |
| Features from anchors that were trained on the query (simulated) | Every new query looked pooled, and read up to 25% more |
| Limiting the corrected count to the model's largest | Half centered, single queries read 14% more instead of 7% |
| Exact neighbors for the means | They would have to be in the query sample, which changes every round and the stored format |

If the log has no common component, a mean is hardly distinguishable from a single query. Means of 3 to 200 fully centered `tower` queries reached only
0.86 to 0.90 at k = 10 and 100. [A later fix](means-of-centered-queries.md) raises the counts of all queries of such an index.

**Test.** `test_means_of_several_queries_reach_the_target`.
