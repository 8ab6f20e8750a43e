# A k below the range missed the target

Found by the developers, and measured by an independent tester (all models).

**Symptom.** With `--k-range 1000:3000` and items in groups of close variants, k = 1 got 0.846.

**Cause.** Codes for k = 1,000 need not rank the variants. Such a query already reads the lists of k = 1,000, so only more
bits would help, and every query would pay for them. That was not tried.

**Fix.** The gate measures k = 1, 3, 10, 30 and so on below the range. If a 95% interval is below the target, nodes refuse
every k below the next of those values, and name `--k-range`. Stored versions keep answering. The interval, unlike the mean,
keeps sampling noise from refusing a healthy k on some days; it lets a shortfall of up to about 0.02 pass at k = 1 with 1,000 gate
queries, and more with fewer.

A tester of this fix found 0.24 at k = 10 with the 1,000 nearest rows excluded. The gate therefore also measures each such k with
exclusion counts a factor of 3 apart, on 33 to 500 queries, and nodes refuse more than the last count without a shortfall.

An automatic recalibration could then begin to refuse a k that its predecessor answered, with no operator to notice. That happened exactly when
callers used that k and it missed the target. A correction now keeps the served version's limits. If audited answers below the range missed the
target, its gate requires the measured mean, their exclusions and the queries near denied ids to reach it, and otherwise demands more bits. Only
such answers do that: the measured limits vary between samples, so demanding all of the predecessor's would rebuild for requests that nobody sends.

With `rebuild_on_drift = false` or fixed bits, such a k then stayed at 0.80 for good. A correction that cannot add bits therefore takes its gate's
limit, if audited requests beyond that limit missed the target.

An independent tester (a model) then found that one hard query with 3% of the requests made such a correction refuse every k up to 29, at a mean recall of 0.98.
Its gate gives the affected queries a weight of 20%. The mean of the audited requests below the range must now miss the target too.

If only a tenth of the traffic requested that k and got 0.80, the gate's mean over all queries still accepted it. A correction now carries a sample of the audited
queries below the range, and its gate also tests the held-out queries nearest to them. On `text` with 20 variants of each item, shares of 2% to 9% at a recall of 0.70 to 0.81
are refused under each metric. A topic that only lacked lists is still answered: 0.50 to 0.72 became 0.90 to 0.95 for three seeds.

**A shortfall within the interval.** With a log of 1,000 queries, the interval let far more than 0.02 pass. A k whose interval does not lie above the target
now reads the precise tier, through `min_compact_k`. Refusing it instead would refuse healthy values of k on some days. The table has 20,000 rows in groups
of 10 variants, `--k-range 1000:1000` and 3,000 queries. Each cell is the recall and the lists.

| Spread of the variants | k = 1 | k = 3 | k = 10 |
| --- | --- | --- | --- |
| 3% | 0.804, 43 → 0.993, 162 | 0.866, 43 → 0.995, 162 | 0.978, 43, unchanged |
| 6% | Refused, unchanged | 0.862, 42 → 0.997, 162 | 0.961, 41, unchanged |
| 10% | 0.877, 41 → 0.997, 162 | 0.905, 41 → 0.996, 162 | 0.962, 41, unchanged |

No k in the range changes.

**Without that tier.** A version with a small `--max-excluded-ids` still passed such a shortfall. It usually has precise lists that are not calibrated, so
such a k now reads those and checks its answer, through `max_unproven_k`. On the same data, k = 1 and 3 rose to 1.00, and k = 10 is unchanged. They read at least 320 precise
lists instead of about 43 compact ones. Checking the compact codes instead was rejected on paper: the estimate takes the density from the next 20 results, and so overlooks 10 close variants.

A version without any precise lists refuses such a k. To keep sampling noise from refusing it on some days, only a build from an export begins to do so, and later versions keep
the limit while the k stays unproven. Raw lists need neither.

A tester of this fix saw the first compaction after an upgrade move a k with a recall of 0.92 from 20 to 346 lists. Other builds than those from an export therefore move a further k to the
precise lists only if its measured mean is below the target. A build from an export can still move or refuse a k with 0.91 to 0.93.

**Cost.** A caller with a k below the range can be refused after an operator's build, or after a correction that cannot add bits. Such a correction
adds no refusal if all requests below the range together reach the target on average. It
[keeps every larger k whose own requests reach it](correction-refuses-healthy-k.md). Under about 5% of the traffic, the refusal can take a further correction.
The limits of exclusions are still measured on all queries.

**Tests.** `test_k_below_the_range_reaches_the_target_although_the_gate_has_few_queries`, `test_k_below_the_range_is_refused_only_where_it_misses_the_target`,
`test_k_below_the_range_accepts_only_the_exclusions_that_keep_the_target`, `test_correction_keeps_answering_a_k_below_the_range`,
`test_correction_that_cannot_add_bits_refuses_the_missed_k_below_the_range`, `test_correction_for_one_hard_query_keeps_answering_a_k_below_the_range`,
`test_k_below_the_range_that_a_small_share_misses_is_corrected_or_refused`, `AuditedRequestsBelowTheRangeGetMoreBits`,
`test_k_below_the_range_reaches_the_target_without_a_precise_tier`, `test_unproven_k_below_the_range_is_refused_without_precise_lists`.
