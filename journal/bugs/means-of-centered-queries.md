# The mean of several centered queries had a recall of 0.89 at k = 10

Left open by [the correction for means](pooled-queries.md), and reproduced by an independent test.

**Symptom.** On 40,000 `tower` rows with a log whose mean is zero, means of 3 to 200 queries reached 0.886 to 0.891 at k = 10, without an error.

**Cause.** The fit measured means only from k = 100, and corrected only those that a classifier tells from single queries. Without a common component it cannot.

**Fix.** The fit measures means from k = 10. If means of all sizes together still miss the target at a knot, it raises that knot for all queries until they reach it
by one standard error, by at most 41%. The same means now have 0.910 to 0.916.

Letting every query with a small k check its lists was not built: a check reads at least 40 lists, about three times those of such a query.

**Cost.** On that index a single query reads 13.9 lists instead of 11.9 at k = 10, 15.2 instead of 12.8 at k = 30, and 17.8 instead of 16.7 at k = 100. With
the uncentered log every count is unchanged. The builds took 2% to 4% more CPU time. Another centered log went from 0.885 to 0.896 ± 0.005 for means of 5: the fit
measures about 600 means, so a shortfall of 0.005 can remain.

**Test.** `PooledQueriesTest`.
