# A query that reads value lists does not notice that its nearest rows are removed

**Found by** an independent tester of the filters (a model).

**Symptom.** A range for 15% of the rows, which the 100 nearest rows fail, gets a recall of 0.77 at k = 1. Behind 300 rows, one for 25% gets 0.88 at k = 10.

**Cause.** Value lists hold no rejected rows, so the scan [counts none](boolean-filter-skips-precise-lists.md), and so few rows hardly change the shares of the nearest lists.

**Fix.** Behind removed rows, the first distances are denser than the later ones explain. A query with such distances checks the errors of its codes, and gets the
late-share limit of an uncalibrated filter. Neither reads more unless it fails. This applies to shares above 0.4% + k / 2,000: below, 1,000 removed rows
displace few results, and the precise lists would be very costly.

Recall and mean lists on the same stored versions of 150,000 rows, before and after, with 100 or 200 queries:

| Removed rows | Share | k | `text`, range 1000:3000 | Lists | `text`, 10:100 | Lists | `rec`, 10:100 | Lists |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | 15% | 1 | 0.73, 0.99 | 74, 440 | 0.83, 0.98 | 55, 359 | 0.80, 0.97 | 91, 600 |
| 300 | 25% | 1 | 0.49, 0.93 | 133, 545 | 0.66, 0.93 | 47, 478 | 0.64, 0.93 | 156, 758 |
| 300 | 25% | 10 | 0.90, 0.93 | 133, 295 | 0.895, 0.92 | 47, 142 | 0.89, 0.91 | 125, 283 |
| 300 | 25% | 100 | 0.97, 0.97 | 98, 98 | 0.93, 0.94 | 50, 56 | 0.899, 0.901 | 87, 88 |
| None | 15% | 1 | 0.96, 0.99 | 79, 102 | 0.95, 0.97 | 41, 50 | 0.93, 0.94 | 50, 60 |

With new seeds and builds of both datasets, all 54 cases with removed rows reach 0.91.

**Cost.** Independent filters that read value lists read on average up to 1.9 times the lists at k = 1, 1.5 times at k = 3, and 4% more from k = 10.
Most of that is a few queries that read the precise lists.

An independent tester of the fix (a model) measured more on 600,000 rows of `rec` with `--k-range 1000:3000`: 3.1 times the lists at k = 1, and 27% more
at k = 10. With a share of 1%, k = 1 and 20 ms, 61 instead of 17 queries in 1,000 were refused, and none with the default range. The fix stays, because
those are explicit errors and the bug gave wrong answers.

**Rejected.** Checking the codes of every such query sends up to 20% of the independent ones to the precise lists at k = 1, and does not correct a larger k.
Repeating a query because of its density alone left a recall of 0.90 at best, in a simulation with 5% false positives.

**Tests.** `test_range_that_reads_value_lists_keeps_the_promise_behind_removed_rows` and `FirstResultsAreDenseOnlyBehindRemovedRows`.
