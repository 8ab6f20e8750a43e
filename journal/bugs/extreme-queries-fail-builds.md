# A few queries with an extreme norm failed every build

Found by an independent tester of fault histories (a model).

**Symptom.** With 40 of 2,000 live queries scaled by 1e10 under `l2`, or 60 denormal ones under `ip`, the next build ended with "no list count keeps the recall
promise". A scale of 1e4 tripled the lists.

**Cause.** Float32 distances cannot rank the neighbors of such a query, and calibration demanded the target for them.

**Fix.** The sample omits them, with a warning. Under `l2`, these are the norms over 1,024 times the 95th percentile. Under `ip`, they are the nonzero
ones below 2^-64 of the 5th. Scales of 500, 1e4 and 1e10 now give lists of the usual size.

Counting distinct queries alone kept 40 extreme ones with 2% of the requests. Counting requests alone was a regression, which an independent tester
(a model) found: a correction raises the weight of audited queries to 20%, so one vector with 1e8 times the norm and 3% of the requests failed every
correction, and with 7% the daily build. A query is now omitted if it is extreme by either count, so the omitted ones can have over a twentieth of the requests.

A developer (a model) reproduced a further case. With 4.5% distinct queries scaled by 1e8, the audit added enough of them to a correction's sample to exceed a twentieth by both
counts. The recalibration failed, and a needless rebuild followed. The controller now omits them first, by the limits of the usual traffic.

**Cost.** Such queries are still answered, like any other outside the sample. A log with more of them still fails.

**Tests.** `test_few_queries_with_an_extreme_norm_are_omitted`, `test_extreme_norms_are_omitted_if_they_are_few_of_the_queries_or_of_the_requests`,
`test_distinct_queries_with_an_extreme_norm_do_not_fail_a_correction`.
