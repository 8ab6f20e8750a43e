# A few queries with an extreme norm failed every build

Found by an independent tester of fault histories (a model).

**Symptom.** With 40 of 2,000 live queries scaled by 1e10 under `l2`, or 60 denormal ones under `ip`, the next build ended with "no list count keeps the recall
promise". A scale of 1e4 tripled the lists.

**Cause.** Float32 distances cannot rank the neighbors of such a query, and calibration demanded the target for them.

**Fix.** The sample omits them, with a warning. Under `l2`, these are the norms over 1,024 times the 95th percentile. Under `ip`, they are the nonzero
ones below 2^-64 of the 5th. That never removes a twentieth of the sample, the smallest kind that the promise covers. Scales of 500, 1e4 and 1e10 now give lists of the usual size.

Those percentiles first counted the distinct queries of a live sample. Two queries with 17% of the requests were then omitted, and 40 with 2% were kept.
They now count requests.

**Cost.** Such queries are still answered, like any other outside the sample. A log with more of them still fails.

**Tests.** `test_few_queries_with_an_extreme_norm_are_omitted`, `test_omission_of_extreme_norms_is_limited_by_their_share_of_the_requests`.
