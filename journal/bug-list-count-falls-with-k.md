# The list count could fall as k grew

**Found by** an independent tester of the query path (a model).

**Symptom.** On sharded indexes, queries far from all rows read up to 19% fewer lists at k + 1 than at a calibrated k.

**Causes.** The cap on an outlier's probe k divides by the candidate limit, which jumps above each knot. Besides, deferred
shards read the lists up to a score, which is estimated from the home's lists and changes with the ranked groups.

**Fix, in part.** The cap never falls below that at a lower knot, so outliers just above a knot read more lists.

**Open.** Of 100 random queries on six shards, 6 still read fewer lists at some k + 1, by at most 1.4%. The second cause is
the likely one. Removing it means asking every shard for scores, which costs each sharded query a round trip and changes
the answers of stored versions.

**Tests.** `OutlierFactorTest.TheProbeKNeverFallsAsKGrows`, and an expected failure in `tests/test_known_issues_queries.py`.
