# Queries in a denied region missed the recall target

**Found by** the developers of the audit, and independent testers of daily operation and of request histories (models).

**Symptom.** After all rows of a synthetic region were denied, its queries had a recall of 0.13 to 0.41. The next build passed
the gate with 5% of its log at 0.37.

**Causes.**

- The gate accepted fewer than 20 such queries whatever their recall.
- The list count was extrapolated from the denied ids that the scan had seen. The first eligible entries are stray copies of
  distant rows, so a query could stop far too early.
- The codes were sized for the log's region alone, and a row's imprecise copies in distant lists counted as much as its own.

## Fix

- The gate applies a binomial test to fewer than 20 queries, and the codes are sized for regions outside the log too.
- A query that denials displace beyond its calibration is [repeated](bug-successive-pages.md) until it converges.
- The repetitions derive each entry's standard error from its list's field table and its factors, and weight the copies by it.
  The prediction is within 25% for all metrics and 2 to 10 bits.
- The codes' miss rate is about 0.4 x error x density of distances / k. It sets how far the query must converge, and the
  counter `imprecise_answers`.
- The audit tests the queries near denied ids as a kind, from one query on, and so starts the rebuild.

The tester's case now has 0.946 without a rebuild.

**Cost.** Such a query reads at least three times as many lists as before, and the tester's reads its small index about twice.
With 30% or 70% of the rows denied at random, the check rarely applies. Queries without denied results are unchanged.

## Open: dense distances, until the rebuild

With the nearest rows of each query denied in 100,000 rows of `text`, built for k = 1,000 and no exclusions. The codes were
still sized for the log alone:

| Denied | Recall | Estimated misses of the codes | Lists read |
| --- | --- | --- | --- |
| 0 | 0.908 | | 29 |
| 1,000 | 0.971 | 0.025 | 439 |
| 3,000 | 0.945 | 0.046 | 833 |
| 10,000 | 0.866 | 0.112 | 3,722 |
| 30,000 | 0.669 | 0.259 | 7,429 |

No query logic can raise the last two. A node has only the codes, and rows whose distances differ by less than the error
can be in either order under the same codes. Nor can a default precision: the density at the cutoff grows with the
denied rows, each doubling costs about one bit, and a denylist may have a million ids. Only the raw encoding covers that, and
a default build has it. Other builds have the low recall until they are rebuilt, which the audit starts.

A rebuild adds no bits for a filter or for a k below the range. The gate could demand them, but a denial near a few queries
would then raise the precision for a k = 1 that no caller uses.

**Tried and removed: refusing such queries** with `FAILED_PRECONDITION`. A takedown then made valid requests fail, also 6% of
a region whose mean recall was 0.93. Where half of the queries were refused, the others still had only 0.86 to 0.90.

**Tests.** `tests/test_denied_regions.py`, `ResidualErrorTest`, `RefusesFewQueriesWithALowRecallNearDeniedIds`,
`DetectsASingleQueryNearDeniedIds`, and an expected failure in `tests/test_known_issues_queries.py`. The denial test of
`tests/test_drift.py` now denies a topic's nearest rows, because its earlier case needs no rebuild.
