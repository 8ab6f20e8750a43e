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

## A few rows, and rows after the first result

A developer (a model) found two gaps in that rule. Removing 3 or 10 rows gave 0.67 to 0.89 at k = 1. A filter that kept the 1 or 2 nearest rows and
removed the next 50 or 300 gave 0.69 to 0.90 at k = 3, since only the rows before the first result counted.

With precise lists, a scan now counts the distinct rejected rows before each result. The query checks itself if those before the k-th
exceed the match rate after it by a quarter, plus three standard errors. With a limit of a half, on the same stored versions of 100,000 rows, with 300 queries:

| Ranks removed | k | `rec` | MB | `text` | MB | Generated | MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 to 3 | 1 | 0.96, 0.99 | 0.6, 3.0 | 0.81, 0.98 | 0.08, 1.1 | 0.77, 0.97 | 0.08, 2.1 |
| 1 to 10 | 1 | 0.81, 0.98 | 1.2, 3.2 | 0.88, 0.96 | 0.8, 1.6 | 0.67, 0.97 | 0.6, 2.4 |
| 2 to 50 | 3 | 0.79, 0.96 | 0.7, 4.9 | 0.75, 0.98 | 0.3, 2.4 | 0.69, 0.97 | 0.4, 3.6 |
| 3 to 300 | 10 | 0.78, 0.96 | 2.7, 6.7 | 0.76, 0.97 | 1.3, 3.3 | 0.88, 0.97 | 5.3, 7.3 |

**Cost.** Independent ranges read up to 0.07 MB more at k <= 3, and the same from k = 10. Ranges that follow the vectors read up to 2.8 times as much
at k <= 100 without calibrated exclusions (`text`, 0.83 to 2.3 MB), and the same at k = 1,000 with 1,000.

An independent tester (a model) found two faults in this rule:

- Counting the rows doubled the CPU time of independent filters for 3% to 10% of the rows at k = 1,000 to 2,000. Above 4,096 rejected entries, a scan now
  counts them only if they are 1.5 times as many as its overall match rate explains. The tester's case takes 1.2 times the CPU time that it took without
  the rule (median of three noisy runs), and no measured recall changed. No test covers this limit.
- The limit was a half, and grew with `--max-excluded-ids`, whose lists a filter does not get. At k = 1,000 on `text`, removing ranks 1 to 500, 4 to 1,000 or
  4 to 2,000 gave 0.88, 0.87 and 0.88, with up to 20% below 0.80. It now gives 0.93, 0.96 and 0.96, with up to 1%. Ranges read up to 5% more.

## Value lists left no space for precise lists

On three or more nodes, the value lists of an index with attributes took the flash budget, so it had no precise lists. A build now adds them beyond
that budget [if the drives have spare space](denied-region.md). With both changes and a new seed, `--k-range 1000:3000 --max-excluded-ids 1000`:

| Ranks removed | k | `rec`, 3 nodes | MB | `text`, 6 nodes | MB |
| --- | --- | --- | --- | --- | --- |
| None, no filter | 1,000 | 0.912, 0.912 | 0.52, 0.52 | 0.906, 0.907 | 0.28, 0.28 |
| 1 to 50 | 1 | 0.55, 0.95 | 2.7, 5.1 | 0.33, 0.95 | 1.3, 2.6 |
| 1 to 300 | 10 | 0.55, 0.96 | 11.0, 7.2 | 0.57, 0.97 | 4.7, 4.2 |
| 1 to 300 | 1 | 0.11, 0.85 | 11.7, 8.7 | 0.09, 0.81 | 5.1, 5.3 |
| 1 to 10, and 70% at random | 1 | 0.88, 0.94 | 2.2, 5.6 | 0.87, 0.90 | 1.0, 2.8 |

**Later.** At k = 1, 300 rows are beyond what 12 bits rank, and versions of 0.3.0 were exempt. Since be4140a8 no version is exempt, and a node
refuses an answer that it estimates to be below the target.

**Tests.** `tests/test_displaced_results.py` and `RejectedRowsDisplaceAnAnswerOnlyBeyondTheMatchRate`. No test isolates the rule for value lists.
