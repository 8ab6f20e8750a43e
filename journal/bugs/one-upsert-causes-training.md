# One upserted row could make a compaction train new lists

Found by a developer's test of another fix.

**Symptom.** A compaction of a single upsert trained again, because "the recall of queries near the upserted rows is 0.882".

**Cause.** That check uses 100 upserted rows as queries, and repeated them if there were fewer. The repeats of one row had a standard error of 0.

**Fix.** Each row counts once, and its variance is at least that of the retained rows.

**Cost.** None.

**Test.** The second compaction of `test_queries_whose_neighbors_were_removed_reach_the_target`.
