# A shard without a replica failed the queries of all shards

**Found by** the design of the written rows, and shown by an independent test of the recorded bugs (a model).

**How it showed.** With 17,000 uncompacted upserts and both replicas of one of three shards killed, 0 of 200 queries were answered. With 16,000 upserts, 109 were.

**Cause.** Beyond 16,384 upserts, a row belongs to the shard that its id hashes to, so every query searches the rows of every shard.

**Fix.** While all nodes of a shard are down, every other node replays that shard's rows from the log, as for a shard move. It drops them once the
shard has a ready replica. The cells at a revision are the same on every node, so no answer changes. The same case now answers 109 of 200.
This replaces the rule that nodes without a shard reserve RAM for such rows.

**Second attempt.** A tester of the fix (a model) saw reads fail for about 50 ms at 2 of 5 returns of the shard's node, whose connections were
still in their backoff. The rows now stay for 2 s longer.

**Rejected.** Placing rows by geometry needs routing of each upsert on every node, gives up the even use of RAM, and needs a calibrated rule for the
shards that a query may skip. Skipping the lost shard would change answers.

**Cost.** Each node needs the RAM of one more shard's rows for each lost shard. If they do not fit `node.write_memory_mb`, writes are refused and the
queries still fail. They also fail until the nodes' etcd leases have expired and the log is replayed.

**Tests.** `test_lost_shard_of_an_index_with_many_upserts_fails_only_its_own_queries`, `ShardMoveTest`.
