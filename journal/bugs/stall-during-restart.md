# A stall of the only running replica fails short queries

**Found by** the fault tests on VMs, and reproduced by an independent tester of request histories (both models).

**Symptom.** With one of two replicas restarting, 20 stalls of 60 ms of the other failed about 260 of 3,510 queries
with a timeout of 5 ms.

**Cause.** No running process has the shard during the query's timeout.

**No fix is possible** with two replicas. Take a query that starts and expires within the stall. Its answer depends on lists of the
shard, and a partial answer is not allowed, so some process must read them in that interval. They exist in three places:

1. On the restarting node, which has no process between the exit and the next start.
2. On the stalled node, which executes nothing.
3. In the object store. A node would first have to fetch the shard's centroids and then its lists, and S3 takes longer than
   such a timeout for one request.

Any remedy is therefore a third copy, made before the stop. `drain` and a third replica both make it. SIGTERM cannot: the other
nodes may have no space, or not exist, and 20 GB take 6 minutes to load. Dropping the dispatcher's early failure would only turn
`UNAVAILABLE` into `DEADLINE_EXCEEDED`, and would keep a client from trying an entry node with better links.

**Test.** `test_short_query_survives_a_stall_during_a_restart` is expected to fail.
