# Lists of another kind of row hid the unread lists of a query outside the sample

Found by a developer, after an independent test had shown the same rule to fail for written rows.

**Symptom.** Under `l2`, two kinds of row vary in different dimensions, and the log has only the kind with the smaller norm. Queries of the other kind checked their own
answers, and still reached only 0.47 to 0.87.

**Cause.** The query is about orthogonal to the shorter kind, so all lists of that kind have nearly the same score: 128 of them lay between 18.8 and 20.4, and the lists with the
neighbors followed. They filled the later half, from which `EstimateUnreadMissRate` infers the misses. In the worst queries no list of the right kind was read, so no
rule that only examines the scans can detect it.

**What failed.** The first attempts defined the late lists by their scores, as those within one typical step of the last. Cells are the recall and the lists at k = 10, for 30,000 raw rows in about 280 lists.

| The step is the score's growth for each doubling | Norm ratio 0.7 | 0.55 | `ip`, which needs nothing |
| --- | --- | --- | --- |
| No such rule | 0.83, 70 | 0.69, 177 | 1.00, 64 |
| Of all lists after the one with the median result | 0.85, 92 | 0.70, 179 | 1.00, 64 |
| Of the lists up to the 90th percentile of the results | 0.90, 179 | 0.76, 205 | 1.00, 70 |
| Up to the 75th percentile | 0.96, 247 | 0.85, 238 | 1.00, 151 |

**Fix.** The ranking was wrong, not the estimate. The deviation of the scores of 8 consecutive lists shows how much their rows vary in the query's direction. A query outside the
sample takes its lists in turn from the usual ranking and from one by the score less two such deviations, among 32 times as many candidates. The coordinator does that alone, so mixed releases agree.

The options were replayed on recorded rankings, from 64 lists. A row counted as found only in its first list of the usual ranking, which understates every other ranking.

| Ranking | Ratio 0.4 | 0.55 | 0.7 | 0.6, 150,000 rows | Family 6 | Family 9 | Generated, `l2` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The usual one | 0.29, 76 | 0.51, 88 | 0.83, 70 | 0.83, 69 | 0.99, 70 | 0.94, 86 | 0.98, 68 |
| Only the optimistic one | 0.87, 134 | 0.94, 100 | 0.98, 98 | 0.94, 119 | 0.90, 431 | 0.32, 165 | 0.97, 177 |
| **Both in turn** | 0.98, 256 | 0.96, 171 | 0.95, 103 | 0.91, 86 | 0.98, 80 | 0.94, 143 | 0.97, 82 |
| Both, among 8 times the candidates | 0.98, 256 | 0.96, 171 | 0.95, 103 | 0.86, 80 | 0.98, 82 | 0.94, 143 | 0.98, 71 |
| Both, with runs of 16 lists | 0.75, 188 | 0.98, 227 | 0.94, 105 | 0.92, 86 | 0.97, 78 | 0.95, 136 | 0.97, 79 |
| Both, with the gap to the next list of the run | 0.94, 252 | 0.90, 218 | 0.88, 110 | 0.83, 113 | 0.97, 80 | 0.93, 145 | 0.96, 91 |

The optimistic ranking alone has the opposite fault: the lists of a distant cluster vary most, and come first.

Precise lists are chosen in the same way, and a filter orders its lists by their rank in the interleaved order. The first version omitted filters, which then had the same fault.

These builds have codes, and chose none of the constants. Cells are the recall, the lists and the node's CPU time in ms at k = 10, before and after, from single runs on a loaded machine.

| Queries unlike the log | Without a filter | With a filter for half of the rows |
| --- | --- | --- |
| Ratio 0.5, 40,000 rows of 32 dimensions | 0.94, 264, 0.9; 0.96, 247, 0.7 | 0.87, 117, 1.0; 0.95, 244, 1.2 |
| Ratio 0.65, 60,000 rows of 64 dimensions | 0.98, 3,511, 5.9; 0.95, 2,381, 2.8 | 0.58, 1,556, 3.9; 0.899, 2,209, 5.3 |
| A component that the log lacks, data family 21 | 0.97, 64, 0.4; 0.96, 65, 0.3 | 0.97, 43, 0.4; 0.97, 59, 0.9 |
| Negated `tower` queries | 0.98, 136, 0.8; 0.98, 126, 0.8 | 0.98, 148, 1.1; 0.98, 197, 1.8 |

**Cost.** Queries like the log read the same lists, to within 1%. A filtered query outside the sample reads about a third more where it needed nothing, and takes further rounds of ranking.

**Limit.** The needed lists must be among the candidates. Value lists keep their ranking.

**Tests.** `test_kind_that_the_log_lacks_reaches_the_target_beside_shorter_rows`, `OptimisticRankingTest`.
