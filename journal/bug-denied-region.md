# Queries in a denied region missed the recall target

**Found by** the developers of the audit, and an independent tester of daily operation (models).

**Symptom.** After all rows of a synthetic region were denied, its queries had a recall of 0.41. The next build passed the
gate with 5% of its log at 0.37. Regions of `rec` were unharmed.

**Cause.** The remaining rows are far away and at nearly equal distances, which the codes cannot rank. The gate checks for
that, but accepted fewer than 20 such queries whatever their recall.

**Fix, in part.** The gate applies a binomial test to fewer than 20 queries. The build then has 0.911 for that 5% of its log.

**Open.** The served version keeps the low recall until it is rebuilt with more bits. More lists cannot help, and nodes have
no exact vectors to rerank with. A region with only one or two gate queries is still not detected.

**Tests.** `RefusesFewQueriesWithALowRecallNearDeniedIds`, and an expected failure in `tests/test_known_issues_queries.py`.
