# Filters with value lists broke the 1% rule

Seen in a developer's benchmark of 200 queries, and confirmed on 2,000 (both by models).

**Symptom.** On all of `rec`, five ranges of 3% to 17% of the prices left 1.9% to 2.2% of the queries below 0.80 at k = 1,000, with a mean of 0.95.

**Cause.** The few worst of about 600 sample queries set the budget. A recalibration of the same lists chose twice as much. The check of the scan trusted
that fit, and tolerated 1.8 times its usual late share.

**Fix.** From k = 1,000, value lists get no such factor.

| Factor | 10% of the prices: tail, lists | 3% | A country with 10% |
| --- | --- | --- | --- |
| 1.8 | 2.20%, 456 | 1.85%, 280 | 0.30%, 358 |
| **1** | 0.60%, 477 | 0.10%, 298 | 0.05%, 360 |
| 0.6 | 0.15%, 509 | 0, 326 | 0, 381 |

Overfitting was a wrong guess: cross-validation in 20 folds raised that budget by only 7%.

**Cost.** Up to 6% more lists on average, in a second batch for the affected queries.

**Test.** `ValueListsKeepTheTailRuleWithALowBudget`.
