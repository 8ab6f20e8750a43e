# The list count could fall as k grew

**Found by** an independent tester of the query path (a model).

**Symptom.** On sharded indexes, queries far from all rows read up to 19% fewer lists at k + 1 than at a calibrated k.

**Causes.** The cap on an outlier's probe k divides by the candidate limit, which jumps above each knot. Besides, deferred
shards read the lists up to a score, which is estimated from the home's lists and changes with the ranked groups.

**Fix, in part.** The cap never falls below that at a lower knot, so outliers just above a knot read more lists.

**Open.** The model's count never falls, but `lists_scanned` can, for two reasons. Deferred shards read up to a score. And a query
that [checks its own results](bug-successive-pages.md) may need one doubling less at a larger k. Both were removed on trial, with six shards of `text`
and k from 1,000 to 3,000 in steps of 40:

| Variant | Real queries whose count falls, of 60 | Random ones | Largest fall |
| --- | --- | --- | --- |
| As released | 2 | 3 | 56% |
| No repetition outside the sample | 1 | 0 | 20% |
| Nor deferred shards | 0 | 0 | None |

The last variant was rejected. Without the repetitions, queries outside the sample miss the recall target. Without deferral, every query
of several shards takes another round trip, and stored versions change their answers: recall fell from 0.929 to 0.908.

The decision to repeat cannot cheaply be made independent of k: it tests the k results themselves. A count for all k would have to be
that of the largest, which under the default range gives a query for k = 1 the lists of k = 10,000.

**Tests.** `OutlierFactorTest.TheProbeKNeverFallsAsKGrows`, and an expected failure in `tests/test_known_issues_queries.py`.
