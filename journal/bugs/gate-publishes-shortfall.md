# The gate published figures beyond their limits

Found by a review of the journal (a model).

**Symptom.** Published reports showed 1.2 to 1.4% of the queries more than 0.10 below the target.

**Cause.** The gate refused only at 4.27 standard errors, so that healthy builds would pass.

**Fix.** A smaller shortfall of the mean, the tail or the quantile raises the list and group counts of the adjacent knots, by
1.05, 1.1, 1.2, 1.5, 2 and 2 in turn, and the gate runs again. After that the target counts as out of reach, and the build skips fewer
groups or adds bits. A wider margin for all builds would have cost [about 10% more lists](../probe-model.md#margin-and-gate).

**Cost.** More reads and one more gate round for each retry, most often with a small sample. The retries reuse the gate's
queries, so a figure just above its limit is slightly optimistic.

[Hard queries and exclusions](hard-queries-below-target.md) were corrected later.

**Test.** `GateRoundTest`.
