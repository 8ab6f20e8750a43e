# A boolean filter that removes the nearest rows does not use the precise lists

**Found by** an independent tester of the recall corrections (a model).

**Symptom.** With `flag` true for the 3,000 nearest of 12,000 rows, `{"flag": false}` gets a recall of 0.42 at k = 10.
Removing the same rows by `$nin` or a denial gives 0.97.

**Cause.** Nothing told a filtered query that its nearest rows were removed. The suspected `HasSeveralRanges()` in
`LacksFilterErrors` is only a part: removing 50 or 300 rows hardly changes the shares of the lists, and gave 0.84 and 0.69 on `text`.

**Fix.** Each scan reports `ScanStatistics::displacement`, from the rejected entries that precede its first result. Above 12 + k / 2,
the query is repeated as behind denials. That alone left `text` at 0.75 behind 3,000 rows, because value lists hold no rejected
rows. Below k = 1,000, a query that reads value lists and avoids its nearest lists therefore estimates the errors of its codes.

Recall at k = 10 of 80 queries on the same stored version, before and after. `text` and `rec` have 60,000 rows.

| Nearest rows removed | Gaussian | `text` | `rec` |
| --- | --- | --- | --- |
| 3,000 | 0.40, 0.98 | 0.65, 0.98 | 0.91, 0.94 |
| 300 | 0.76, 0.99 | 0.69, 0.98 | 0.79, 0.88 |
| 50 | 0.85, 0.97 | 0.84, 0.97 | 0.91, 0.93 |

**Cost.** Those queries read 1.5 to 17 times the bytes. Independent ranges read up to 13% more. Ranges of 2% or 10% that
follow the vectors read up to 2.3 times as much at k = 1, 1.7 times at k = 10, and 2% more from k = 100. The CPU time was not measured.

**Open.** `rec` behind 300 rows, and at k = 1 behind 50 (0.84). Versions of 0.3.0 are exempt, so that their correct answers keep their ids.

**Test.** `test_a_boolean_filter_that_removes_the_nearest_rows_keeps_the_promise`. No test isolates the rule for value lists.
