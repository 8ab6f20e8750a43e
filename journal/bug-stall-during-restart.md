# A stall of the only running replica fails short queries

**Found by** the fault tests on VMs, and reproduced by an independent tester of request histories (both models).

**Symptom.** With one of two replicas restarting, 20 stalls of 60 ms of the other failed about 260 of 3,510 queries
with a timeout of 5 ms.

**Cause.** No running process has the shard during the query's timeout.

**Fix.** None is possible with two replicas. Dropping the dispatcher's early failure would only turn `UNAVAILABLE` into
`DEADLINE_EXCEEDED`. Three replicas, or a `drain` before the restart, avoid it.

**Test.** `test_short_query_survives_a_stall_during_a_restart` is expected to fail.
