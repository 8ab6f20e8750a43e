# The recall quantile was missed between fitted values of k

Found by an independent tester of the core (a model).

**Symptom.** With `--recall-quantile 0.9`, only 86% of the queries reached the target at k = 19.

**Cause.** Recall moves in steps of 1 / k. A target of 0.9 takes 9 of 10 and 27 of 30 results, but 18 of 19.

**Fix.** Each knot fits the quantile to the highest such level of any k that it serves.

A tester then found that healthy builds failed, because recall curves ended below that level. With a quantile they now continue
further. A knot that still cannot reach it is fitted to the plain target, and only the gate's midpoints check the values of k around it.

**Cost.** Many more reads at a small k with a quantile: the tester's case now has a mean recall of 0.99 at k = 19 to 39.

**Tests.** `QuantileAllowsForTheRoundingBetweenKnots`, `FitsAQuantileToCurvesThatEndBelowTheRoundedTarget`.
