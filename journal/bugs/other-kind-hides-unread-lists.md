# Lists of another kind of row hide the unread lists of a query outside the sample (open)

Found by a developer, after an independent test had shown the same rule to fail for written rows.

**Symptom.** Under `l2`, two kinds of row vary in different dimensions, and the log has only the kind with the smaller norm. Queries of the other kind check their own
answers, and still reach only 0.69 to 0.85. With both kinds in the log, or under `ip` and `cosine`, the tested cases reach the target.

**Cause.** `EstimateUnreadMissRate` infers the misses from the results that only the later half of the lists has. Lists of the shorter kind rank early and have no results.
They probably fill that half: queries that stopped at 128 of 278 lists had 0.54, with 96% of their results from their own kind.

**Attempts.** Both define the late lists by their scores, as those within one typical step of the last. Cells are the recall and the lists at k = 10, for 30,000 raw rows in about 280 lists.

| The step is the score's growth for each doubling | Norm ratio 0.7 | 0.55 | `ip`, which needs nothing |
| --- | --- | --- | --- |
| The present rule | 0.83, 70 | 0.69, 177 | 1.00, 64 |
| Of all lists after the one with the median result | 0.85, 92 | 0.70, 179 | 1.00, 64 |
| Of the lists up to the 90th percentile of the results | 0.90, 179 | 0.76, 205 | 1.00, 70 |
| Up to the 75th percentile | 0.96, 247 | 0.85, 238 | 1.00, 151 |

None reaches the target without reading most lists, so none was kept. A bound needs each list's radius or best distance, which neither the routing data nor the scans have.
The audit corrects such traffic.

**Test.** `test_kind_that_the_log_lacks_reaches_the_target_beside_shorter_rows`, an expected failure.
