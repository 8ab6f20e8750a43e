# Queries near 1,000,000 denied ids always failed

**Found by** an independent tester of the query path (a model).

**Symptom.** After the million rows nearest to a point were denied, every query there failed with "a message of 20641364
bytes exceeds the limit of 16777216".

**Cause.** Shards do not apply the denylist, so a query doubles the results that it asks for until k remain. The last
doubling could ask for 2.2 million, of 12 bytes each, although no query needs more than 1,110,000: the largest k, with
the most excluded and denied ids.

**Fix.** Both doublings, of a query's results and of one shard's limit, stop at 1,115,000. The fix has no cost.

**Test.** `QueryPlanTest.TheResultsOfAScanFitInAMessageUnderTheLargestDenylist`.
