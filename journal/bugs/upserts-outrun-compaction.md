# Upserts that outran compaction made the nodes refuse queries

**Found by** the [turnover benchmark](../write-turnover.md) and a review (models).

**How it showed.** At 10,000 upserts/s into 10 million rows, 87% of the queries were refused. Writes were first refused when 85% of
the rows awaited compaction, and a query cost four times the CPU time.

**Cause.** The only limit counted bytes, while a query's cost follows the rows. With a budget above 72 GiB, a version could also reach
the limit of one delta without a due compaction.

**Fix.** Upserts are refused while a served version has twice the rows that make its compaction due, and at least
`controller.min_upsert_limit_rows`. A version with 8 GiB of writes is due under any budget.

**Cost.** Sustained upserts are limited to the rate of compaction. The controller checks twice a second, so a bulk load passes the limit
by that much. The turnover benchmark has not been repeated.

**Tests.** `CompactionPolicyTest`, `test_upserts_wait_for_the_compaction_of_too_many_rows`.
