# Ordinary Zipf traffic caused a recalibration

**Symptom.** After 5 s of Zipf traffic from the log's own distribution, a [fleet](../tower-fleet.md) recalibrated an index whose recall was 0.906 to 0.908,
and then read 26% more lists. On 50,000 `tower` rows, two of six builds did the same within 9 s.

**Cause.** The audit reported [any vector with 2% of the requests](audit-ignores-frequent-query.md) whose recall was 0.01 below the target; here 0.885 and 0.878. Such
traffic has three of these vectors, and about a quarter of a healthy version's queries are that low. The fit then raises the counts of all queries until
that one reaches the target. The first guess, that repeats counted as independent samples of the mean, was wrong.

**Fix.** Such a vector counts if it is below the target by three standard deviations of the distinct queries' recall, or by 0.10. If the mean of all
requests misses the target, 0.01 suffices as before. The 1% rule and the quantile still count every request. None of the six builds is now recalibrated.

**Not done.** A list count of its own for each frequent query would also make the remaining corrections cheap.

**Tests.** `AcceptsFrequentQueriesWithinTheSpreadOfAHealthyVersion`, `NamesAFrequentQueryThatMakesTheMeanMissTheTarget`.
