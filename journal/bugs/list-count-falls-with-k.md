# The list count could fall as k grew

**Found by** an independent tester of the query path (a model).

**Symptom.** On sharded indexes, queries far from all rows read up to 19% fewer lists at k + 1 than at a calibrated k.

**Causes.** The cap on an outlier's probe k divides by the candidate limit, which jumps above each knot. Besides, deferred
shards read the lists up to a score, which is estimated from the home's lists and changes with the ranked groups.

**Fix, in part.** The cap never falls below that at a lower knot, so outliers just above a knot read more lists. Models of 0.3.0
keep their cap, and so their ids.

The model's count then never fell, but `lists_scanned` could, for two reasons. Deferred shards read up to a score. And a query
that [checks its own results](successive-pages.md) may need one doubling less at a larger k. Both were removed on trial, with six shards of `text`
and k from 1,000 to 3,000 in steps of 40:

| Variant | Real queries whose count falls, of 60 | Random ones | Largest fall |
| --- | --- | --- | --- |
| Both | 2 | 3 | 56% |
| No repetition outside the sample | 1 | 0 | 20% |
| Nor deferred shards | 0 | 0 | None |

The last variant was rejected. Without the repetitions, queries outside the sample miss the recall target. Without deferral, every query
of several shards takes another round trip, and stored versions change their answers: recall fell from 0.929 to 0.908.

**Fix for queries outside the sample.** Their list counts are now powers of 2, and each scan adds to the earlier ones. They stop only if the
results of every smaller k of the range have converged too. The lists of a check then do not depend on k, and a larger k has only more conditions.
With 200,000 rows of `text`, and 60 random and 60 negated queries:

| Range of k | Queries whose count falls, before | Largest fall | After | Largest fall |
| --- | --- | --- | --- | --- |
| 1,000 to 3,000, six shards | 34 | 56% | 0 | None |
| 1 to 300, one shard | 64 | 98% | 3 | 38% |

**Open.** Those three change to the [precise lists](denied-region.md) a step earlier at the larger k. A query near a bound of the sample can also
cross it as k grows, and deferred shards still read up to a score.

**Tests.** `tests/test_list_counts.py`, `OutlierFactorTest.TheProbeKNeverFallsAsKGrows`, and an expected failure in `tests/test_known_issues_queries.py`.
