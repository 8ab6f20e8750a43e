# A filtered query with a small k missed its neighbors among near duplicates

**Found by** an independent test as a lead, and reproduced by a developer (both models).

**Symptom.** With stored rows as queries, a filter for 50% to 90% of the rows had a recall of 0.75 to 0.84 at k = 1, and 0.83 at k = 3. 30% of the rows were
near duplicates. Eleven other indexes had at least 0.93.

**Cause.** Below the k for which the codes are calibrated, a filtered query checks its own answer. It estimates the misses of the codes from the density of
the next 20 results. A query on top of a few near duplicates is far from all other rows, so that density is low, although the codes cannot rank the group.

**Fix.** A query that checks its codes also sums the probabilities that its results cross the cutoff. If those misses exceed the allowed ones and four times the
estimate from the density, it reads the precise lists.

Each cell has the recall and the lists under a filter for half of the rows, at k = 1. Only the first family was used to design the rule.

| Data | Rows as queries: before | After | Queries like the log: before | After |
| --- | --- | --- | --- | --- |
| Family 6, near duplicates | 0.817, 67 | 1.000, 146 | 0.983, 114 | 0.997, 120 |
| Family 21, near duplicates | 0.887, 66 | 0.993, 156 | 0.980, 104 | 1.000, 119 |
| Family 0, exact duplicates | 1.000, 111 | 1.000, 205 | 1.000, 248 | 1.000, 256 |
| Family 1, no duplicates | 1.000, 233 | 1.000, 233 | 1.000, 254 | 1.000, 254 |
| `text` | 0.963, 16 | 0.963, 16 | 0.967, 17 | 0.967, 17 |

**Cost.** Only queries whose answer ends among duplicates read more. Exact duplicates count too, because their codes do not differ from those of near ones.
At k = 3, the log's queries of family 21 read 93 lists instead of 62. At k = 10 and 100, they read the same as before.

**Limit.** A version without precise lists is unchanged: the sum is too noisy to refuse a query for. Such a version refused k = 1 on family 3.

**Regression.** An independent test found that the rule also applied to a selective filter. The precise tier has no value lists, so with 300 matches among
400,000 rows, a query read up to 6,189 lists instead of 32, and 7% of the queries were refused at 20 ms. The rule now applies only if the first batch of
precise lists is expected to hold the sample's matches. That case reads 32 lists again, with a recall of at least 0.996 for exact and for near duplicates.
Ignoring equal distances was not tried, because near duplicates caused the same scan (1,037 lists instead of 7 in the test).

**Open.** Both cases have a filter whose matches are all in groups of 30 near duplicates, among 30,000 rows.

- 60 matches have a recall of 0.59 at k = 10, as they had before the rule. Without the limit of one batch, it was 0.71.
- 1,500 matches have 0.87 at k = 25, with or without the rule. Probably the errors of the codes spread the group's estimated distances, and so hide its density.

**Tests.** `test_filtered_queries_among_near_duplicates_reach_the_target`, `test_duplicates_do_not_make_a_selective_filter_scan_the_precise_tier`, and the
expected failure `test_filtered_answer_that_splits_near_duplicates_reaches_the_target`.
