# `search --queries` refused a query log with an empty partition

**Found by** an independent test.

**Symptom.** A directory with only `_SUCCESS` was refused with advice to pass `--expected-rows`, which `search` lacks. 0.5.0
accepted it.

**Cause.** Query files shared the rule for exports without a row count.

**Fix.** `search` accepts what a build accepts with a row count.

**Cost.** A partition of queries of which only the marker was copied is not noticed.

**Test.** `test_search_reads_a_query_log_with_an_empty_partition`.
