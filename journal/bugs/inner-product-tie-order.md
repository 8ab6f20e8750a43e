# Equal inner-product distances were not ordered by id

**Found by** an independent tester of the query path (a model).

**Symptom.** Under `ip` with the raw encoding and rows far from the origin, 65 of 100 answers had equal distances with
descending ids.

**Cause.** Such rows are ranked by their offsets from their mean. The mean's part of the distance was added in float32
after the sort, which rounds distinct distances to equal ones.

**Fix.** The ids of each run of equal distances are sorted after that addition. The set of ids does not change. It costs
one pass over the answer, on these indexes only.

**Failed attempt.** Sorting the rankings of calibration too failed a build whose distances were nearly all equal, because
calibration takes their prefixes for the answers to a smaller k. They keep the exact order.

**Test.** `QueryPlanTest.OrdersByIdTheDistancesThatTheOriginMakesEqual`.
