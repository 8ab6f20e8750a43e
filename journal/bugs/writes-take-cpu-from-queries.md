# A bulk load took the CPUs of the queries

**Found by** `benchmarks.write_cycle`.

**Symptom.** At half of the goodput, 10% of the queries missed 20 ms while upserts and updates arrived as fast as they were accepted.

**Cause.** The leader admitted writes as fast as the nodes applied them, on half of their CPUs and at the priority of the serving threads, whatever the queries needed.

**Fix.** Nodes report the CPU share of their serving threads, and the leader paces the writes by it. Larger calls are applied at idle priority, with a timeout.
[write-cycle.md](../write-cycle.md) has the options and the cost.

**Tests.** `WriteAccountPacingTest` and `RunStepsBehindQueriesTest`.
