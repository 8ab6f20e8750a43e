# A compaction saw only the first shard of each routed query

**Found by** the engineer who worked on compaction's speed, by reading the code.

**Symptom.** One compaction of a million upserts raised the reads of 10 million `tower` rows in six shards from 526 to 644 lists,
where an index of one shard and a million rows went from 192 to 200. How much of that difference this caused was not isolated.

**Cause.** The lists of a query were recorded by an `IndexSource` that cancelled the search at its first read. A search reads once for each shard, and
for every 2,048 lists, so the copies of upserted rows and of new topics ignored all other lists. The gate kept the recall, by raising the counts.

**Fix.** `LocalSearcher::FindFirstLists` returns the lists of every task of the first scan.

**Test.** `CompactionTest.RoutesAQueryToItsListsInEveryShard`. It tests the new function, so it could not be run on the old code.
