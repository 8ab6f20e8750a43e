# Updates that removed popular rows from a filter lowered its recall

**Found by** an independent test (a model).

**Symptom.** With `in_stock` updated to 0 on the 2% to 4% of the rows that queries returned most often, `{"in_stock": 1}` had a recall of 0.88 to 0.895, without an error.
Deleting the same rows, or building with the same values, reached the target.

**Cause.** The budget of a filter is calibrated without updates. Deleted ids reach the merge and are counted, but updated rows are rejected inside the scan. Only a loss of 35% of the
matches or a depth ratio of 1.25 caused a check, and the margin of calibration ends well before that.

**Fix.** A scan counts the entries before its last result that updates have removed from the filter, less those that they have added, and reports them in
`ScanStatistics::lost_result_count`. If the results lie over 1.1 times as deep as without updates, a second batch raises the lists by the square of that ratio.

Cells are the recall and the lists at k = 1,000, with 30% matching rows. The share is that of the most popular rows, of which the matching ones are updated.

| | No updates | 2% | 5% | 9% | 12% | Random values in 5% of the rows |
| --- | --- | --- | --- | --- | --- | --- |
| `tower`, before | 0.921, 134 | 0.909, 132 | 0.896, 134 | 0.881, 134 | 0.876, 156 | 0.927, 140 |
| Such a query checks its answer | 0.921, 134 | 0.957, 388 | 0.981, 558 | 0.985, 616 | 0.986, 648 | 0.927, 140 |
| **The second batch** | 0.921, 134 | 0.932, 157 | 0.954, 204 | 0.967, 259 | 0.973, 313 | 0.927, 140 |
| Gaussian under `ip`, before | 0.922, 79 | 0.914, 79 | 0.905, 79 | 0.891, 79 | 0.880, 79 | 0.921, 79 |
| **The second batch** | 0.922, 79 | 0.920, 83 | 0.947, 110 | 0.957, 136 | 0.962, 158 | 0.921, 79 |
| Data family 2, before | 0.915, 69 | 0.910, 69 | 0.902, 70 | 0.892, 72 | 0.885, 75 | 0.916, 65 |
| **The second batch** | 0.915, 69 | 0.911, 70 | 0.916, 75 | 0.929, 87 | 0.939, 98 | 0.916, 65 |

The check lost because it reads its first lists again and plans for a quarter of the allowed misses.

**Cost.** Only the affected queries take a second batch. At k = 10 and 100 they read up to 4 times the lists. A scan by a node of 0.5.0 reports no lost matches.

**Test.** `test_updates_that_remove_popular_rows_from_a_filter_keep_its_recall`.
