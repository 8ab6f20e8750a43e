# Small queries got filtered ones refused, also afterwards

**Found by** two independent testers, of the query path and of request histories (models).

**Symptom.** After 10,000 queries with k = 10 on another index, an idle cluster refused all 1,290 filtered queries of the
next 30 s. They took 18 ms and had a timeout of 54 ms, and the error claimed 1,622 ms.

**Cause.** The check of a filter's cost used the admission queue's time per byte. That covers all indexes and includes the
fixed latency of each batch of reads, which dominates a small query. Only reads changed it, and a refused query reads nothing.

**Fix.** The check has its own estimate for each list layout. It is measured on filtered scans only, without the wait for
their first read. A slow period could still leave it too high, so after 0.5 s of refusals without a measurement, the thread times
4 MB of a refused scan in the background. The samples include the selection of the results.

**Rejected.** Exempting an idle thread, as the admission queue does, would end the early refusal where it is most accurate.
The best rate ever seen would never refuse on slow drives behind a warm cache.

Halving the estimate every 0.5 s, the first fix, made a caller's query miss its deadline each time.

**Cost.** Up to 8 MB/s of reads for each thread that refuses filters. A thread's first filtered query assumes 1 GB/s.

**Refusals on an idle node** are those of the costliest queries. For a distant range on 1,000,000 rows, queries took 8 to 49 ms (10th to 99th
percentile). With a timeout of 20.8 ms, the 40 refused ones of 100 each took at least that long without it. Seven that took about as long
as the timeout were accepted and missed it, on a busy machine.

**Tests.** `tests/test_filter_admission.py` and `ScanTimeEstimatorTest`.
`test_filter_too_costly_for_its_timeout_is_refused` relied on the high estimate: its query read 48 lists, which a node
can answer within the test's 1 ms. It has the same timeout and assertions, and now a query of about 20 MB.
