# A hard region with 1% to 5% of the log missed the target

Found by an independent tester of the recall fixes (a model).

**Symptom.** With 30 to 60 of a log's 2,000 queries in a region that needs five times the lists, that region got as little as 0.87 at k = 10.

**Cause.** Such queries are too many for [the bounds of the sample](region-absent-from-log.md). The regression aimed at exactly the target from 10 to 40
of them, with a standard error of about 0.02. Their only stratum was the hardest twentieth, in which easy queries with a recall of 1 compensated. The limit
of the list count also started at the need of the 94.5th percentile, which left the hardest 0.5% of `text` at 0.879 in the fit.

**Fix.** The hardest 8%, 4%, 2% and 1% must each exceed the target by two standard errors, from a variance that depends only on k and the target. The margin
is at most half of what more lists could add, so it never fails a build.

| 200,000 rows, k = 1,000, 4,000 unseen queries; before / after | `rec` | `text` |
| --- | --- | --- |
| MB per query | 0.407 / 0.416 | 0.280 / 0.290 |
| The same at k = 3,000 | 0.899 / 0.917 | 0.602 / 0.605 |
| The 99th percentile of the lists | 190 / 243 | 121 / 137 |

Each is one build with a new seed, by c2d9792 and by 1f33bf3, which also has other fixes of the query path. A new synthetic region with 1% to 7% of the log got 0.92 to 0.98.

**Rejected.** A margin only for strata that are twice as hard as the next queries would spare the 99th percentile, but a region that was 1.7 times
harder had the same shortfall in the fit. Letting the hardest queries check themselves would triple their reads and add a batch.

**Tests.** `test_region_with_few_queries_in_the_log_reaches_the_target`, `EasierQueriesDoNotCompensateForARareHardRegion`.
