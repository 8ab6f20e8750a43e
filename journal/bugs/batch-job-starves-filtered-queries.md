# A batch job with a filter starved interactive filtered queries

**Found by** an independent tester of client histories (a model). Beside a batch job with an `$in` filter, most interactive queries
with that filter failed with `DEADLINE_EXCEEDED`, even with a timeout of 250 ms.

**Cause.** Scans that weight their copies select their results on a helper thread, as do deep pages, denied regions and far queries.
Its waiters polled one flag, without priority or order. They had no bytes in the admission queue, which therefore saw an idle
thread and started ever more queries.

**Fix.** `ComputationOffloader` has a queue for each priority, ordered by deadline. Each runs one computation at a time, so an
interactive query does not wait for a running batch computation either. A waiting computation holds an admission ticket for the
mean duration of its queue. A running one does not, so a single large query gets no other query refused.

Two alternating runs on shared cores, with one node, 400,000 `text` rows, k = 2,000 and a filter for 10 of 100 brands:

| Case | Before | After |
| --- | --- | --- |
| Misses of 50 ms beside 8 batch queries in flight | 30 of 140 | 0 of 140 |
| Misses of 250 ms beside 64 | 114 of 140 | 0 of 140 |
| Unfiltered misses of 20 ms beside 1,000 | 99 of 578 | 0 of 578 |
| Peak RSS with 1,000 | 642 to 717 MiB | 141 to 146 MiB |
| 600 interactive queries/s of 250 ms alone: answered, refused, missed | 1,106; 2,635; 955 | 1,720; 2,965; 11 |

**Cost.** A serving thread can have two helper threads instead of one. The batch job alone reached a median of 162 queries/s
(153 to 226) instead of 172 (140 to 250) in five alternating runs, which is within the noise.

**Test.** `ComputationOffloaderTest` asserts the order and the admission; four of its cases fail without the fix.
