# A compaction multiplied the reads of every query

Found by an independent test of daily use.

**Symptom.** After 4% of ordinary upserts into 100,000 `tower` rows and a compaction, a query at k = 50 read 88 lists instead of 34, without a warning.

**Cause.** The upserted rows had too few copies: without deletes, each copy must evict another. The gate then raised all counts for them by up to 8 times, in steps that doubled,
and the compaction made that its new baseline. Its limit of 1.25 applied only to an earlier step, at one k.

**Fix.**

- The limit applies to the reads that the gate finally measures, at every k. Beyond it the compaction trains new lists, and says why.
- The gate counts the written misses of one query as correlated, and its steps grow by the square root.
- A small batch of upserts gets up to 25% more copies, at most 1% of all copies.

After 1,600 upserts into 40,000 `tower` rows, at k = 50:

| Copies of an upserted row | Recall among them | Lists (21.6 before) | The next 1,600 |
| --- | --- | --- | --- |
| As many as a trained row | 0.903 | 23.1 | New lists, instead of 31.7 |
| **1.25 times** | 0.937 | 23.2 | 0.920 with 26.3 lists |
| 2 times | 0.978 | 24.9 | New lists |
| 3 times | New lists | | |

**Cost.** A compaction that used to exceed the limit now costs a whole build. In that series the third batch of 4% needed new lists.

**Tests.** `test_the_recall_of_written_rows_does_not_multiply_the_reads`, `WrittenRowsGateTest.TheMissesOfOneQueryAreCorrelated`.
