# Filtered queries far from all rows missed the target

**Found by** an independent tester, and reproduced by a developer (both models).

**Symptom.** On 12,000 Gaussian rows of 70 dimensions, queries with ten times their norm got 0.84 to 0.87 at k = 10 under a range.

**Cause.** Beyond the outer bounds of the sample, only unfiltered queries were always repeated until they converged.

**Fix.** Filtered ones are too. They get 0.95 to 0.97 at about 6 times the bytes.

Random queries of `text` at k = 1, below the range, still got 0.86 under one range, because [the index lacked precise lists](boolean-filter-skips-precise-lists.md).
With them, 300 queries get 0.897 and 0.927 in two builds, and those of `rec` 0.900 and 0.957. The standard error is 0.018, so a small shortfall is possible.

**Test.** `test_filtered_queries_far_from_all_rows_reach_the_target`.
