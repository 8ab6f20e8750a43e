# A version, shard or partition without rows crashed nodes or failed queries

**Found by** three independent tests (models), of requests, of writes and of training.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After all rows were deleted and compacted, one search with a small k ended every node with SIGFPE | The ranking of the precise lists divided by the version's rows. The allowance for hidden rows computed 0 / 0 | Both handle a count of 0 |
| In a version with fewer rows than shards, every query failed after 16,384 upserts | Written rows are hashed over all shards, and the controller places none without lists | The rows of such a shard are common, so every node has them. A query calls only the shards that have received a row |
| With one empty partition, each filter with fewer than k matches was refused | The router omits empty partitions, and a ranking counted as complete only with all of them | It is compared with the non-empty ones |

Hashing over the placed shards alone would need less RAM. But during a rolling upgrade, a replica of 0.5.0 would then lack rows
that a newer coordinator expects from it, without an error. With the fix, each placed shard has the same rows in both releases.

**Cost.** Until the next compaction, every node holds the upserts of the empty shards.

**Test.** `tests/test_empty_indexes.py`.
