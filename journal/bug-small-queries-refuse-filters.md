# Small queries got filtered ones refused, also afterwards

**Found by** two independent testers, of the query path and of request histories (models).

**Symptom.** After 10,000 queries with k = 10 on another index, an idle cluster refused all 1,290 filtered queries of the
next 30 s. They took 18 ms and had a timeout of 54 ms, and the error claimed 1,622 ms.

**Cause.** The check of a filter's cost used the admission queue's time per byte. That covers all indexes and includes the
fixed latency of each batch of reads, which dominates a small query. Only reads changed it, and a refused query reads nothing.

**Fix.** The check has its own estimate for each list layout. It is measured on filtered scans only, without the wait for
their first read. A slow period could still leave it too high, so refusals without a new measurement halve it every 0.5 s.

**Rejected.** Exempting an idle thread, as the admission queue does, would end the early refusal where it is most accurate.
The best rate ever seen would never refuse on slow drives behind a warm cache.

**Cost.** Of a stream of filters that cannot finish, a thread tries at most one every 0.5 s, which fails with
`DEADLINE_EXCEEDED` instead. So may a thread's first filtered query, for which it assumes 1 GB/s.

**Tests.** `tests/test_filter_admission.py` and `ScanTimeEstimatorTest`.
`test_filter_too_costly_for_its_timeout_is_refused` relied on the high estimate: its query read 48 lists, which a node
can answer within the test's 1 ms. It has the same timeout and assertions, and now a query of about 20 MB.
