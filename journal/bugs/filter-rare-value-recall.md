# A filter for rare values missed the recall target at a small k

**Found by** an independent tester of the query path (a model).

**Symptom.** `$eq` on a value with 0.04% to 0.1% of the rows got a recall of 0.73 to 0.84 at k = 10, and some `$in` filters
for 1% got 0.76 to 0.86.

**Cause.** The budget was extrapolated below the rarest sampled filter, and a rare value shares its histogram bucket with
others. The query stopped as soon as it had k ids. The manual also gave 0.1% as the rarest sampled share, which is higher
if the smallest k is over 312.

**Fix.** The [check of the late share](filter-excludes-near-values.md). Its strict limit applies if the results lie deeper
than any that calibration saw, or if the scan finds under 65% of the estimated entries in their lists. The target thus no
longer depends on the sampled shares, and the manual states those.

**Cost.** The check needs 40 results, so a rare value reads about as much at k = 1 as at k = 40. With the raw encoding:

| Data, k | Filter | Recall before | After | MB before | After | Further batch |
| --- | --- | --- | --- | --- | --- | --- |
| 250,000 rows of `text`, 10 | 0.05% | 0.838 | 0.997 | 35 | 89 | 77% |
| | 0.2% | 0.939 | 0.994 | 6.8 | 26 | 94% |
| | 3 of 300 categories | 0.878 | 0.962 | 8.3 | 36 | 15% |
| 200,000 rows of `rec`, 1 | 0.05% | 0.820 | 0.995 | 12 | 77 | 90% |
| | 0.2% | 0.915 | 0.995 | 3.0 | 34 | 94% |

**Tests.** `test_a_rare_value_keeps_the_promise` and `test_a_set_of_distant_brands_keeps_the_promise` in
`tests/test_filter_recall.py`.
