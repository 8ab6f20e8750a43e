# A compaction lowered the recall of a small topic, and of queries whose neighbors were removed

Found by the developers and by an independent test.

**Symptom.** The recall among 600 upserted rows of one topic fell from 0.998 to 0.81. Queries whose nearest rows were deleted or moved fell from 0.99 to 0.71 to 0.88.

**Cause.** Few or none of the gate's queries were affected, and it passed without evidence.

**Fix and cost.** The version stores such regions, and the queries near them check their own answers. See [the design](../changed-regions.md).

**Tests.** `test_queries_whose_neighbors_were_removed_reach_the_target`, `test_a_small_upserted_topic_reaches_the_target_in_every_later_version`.
