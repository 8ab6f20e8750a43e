# A correction refused a k whose requests reach the target

Found by an independent tester of recall fixes (a model).

**Symptom.** With `rebuild_on_drift = false` and `--k-range 300:300`, 8% of the requests were hard queries at k = 1, with a recall of about 0.6, and 2% were
ordinary queries at k = 5, with 0.99. After the correction, k = 5 got `INVALID_ARGUMENT` in 4 of 7 runs. Before 809b4c9, it did in 1 of 6.
Without the requests at k = 1, it was answered.

**Cause.** `MissesMeanBelowRange` pools every [k below the range](k-below-range.md), and `DriftCorrection.queries_below_range` drops each request's k.
`FindMaxRefusedK` therefore tests the hard queries at larger values of k, which they never request, and a shortfall at k = 3 refuses every k up to 9.
The gate's whole sample is tested in the same way, which would explain the refusal before 809b4c9.

**Fix.** The audit finds the smallest k from which the requests of every audited k below the range reach the target on average. The correction carries it as
`min_healthy_k`, and refuses only smaller values. A healthy k below one that misses the target is still refused, since the limit is one number.

**Tests.** `test_correction_keeps_answering_a_k_whose_requests_reach_the_target`, `NamesTheSmallestHealthyKAboveAllThatMissTheTarget`.
