# A bulk load took the CPUs of the queries

**Found by** `benchmarks.write_cycle`.

**Symptom.** At half of the goodput, 10% of the queries missed 20 ms while upserts and updates arrived as fast as they were accepted.

**Cause.** The leader admitted writes as fast as the nodes applied them, on half of their CPUs and at the priority of the serving threads, whatever the queries needed.

**Fix.** Nodes report the CPU share of their serving threads, and the leader paces the writes by it. Larger calls are applied at idle priority, with a timeout.
[write-cycle.md](../write-cycle.md) has the options and the cost.

**What failed.** An independent test ran another busy process on the node's CPU. The idle thread must be scheduled to notice its timeout, so writes stayed invisible for up to 3.5 s.
That time also entered the pacing, and a delete waited 15 s. Idle priority now requires that the CPUs have had idle time, and a pause is at most 2 s. A process that saturates them
just while a call is applied can still delay that call by seconds.

**Tests.** `WriteAccountPacingTest`, `ParseIdleTimeTest` and `RunStepsBehindQueriesTest`.
