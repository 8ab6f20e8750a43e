# Queries without the noise of their log broke the 1% rule

Found while testing [the bounds of the sample](region-absent-from-log.md), by a model.

**Symptom.** After a build with a log that had 85% noise, 3.9% of the queries without it were below 0.80 at k = 1,000.

**Cause.** Such queries are nearer to the rows, so the regression extrapolated to fewer lists than any sample query read. Half of the failed ones had fewer than
all of 2,000 queries like the log.

**Fix.** The minimum list count of each k is that of the sample's 5th percentile. Stored versions keep their models.

With new seeds and 2,000 queries at k = 1,000:

| Data | Noise | Below 0.80, before and after | Mean recall | Lists of queries like the log |
| --- | --- | --- | --- | --- |
| Synthetic | 100% | 3.3%, 0 | 0.940, 0.962 | 21.6, 21.6 |
| Synthetic | 85% | 0.75%, 0.45% | 0.947, 0.951 | 16.7, 16.7 |
| 60,000 rows of `text` | 85% | 1.5%, 0.45% | 0.892, 0.901 | 38.9, 39.0 |
| | 50% | 0.6%, 0.15% | 0.898, 0.903 | 31.8, 31.9 |
| Of `rec` | 85% | 0.75%, 0 | 0.925, 0.931 | 72.9, 73.1 |

A lower bound of the anchor distance was rejected: it left 0.95% below 0.80, and those queries read 44% more lists than with this fix.

**Cost.** Under 1% more lists on average.

**Test.** `test_queries_without_the_noise_of_their_log_keep_the_tail_rule`.
