# A bulk load took the CPUs of the queries

**Found by** `benchmarks.write_cycle`.

**Symptom.** At half of the goodput, 10% of the queries missed 20 ms while upserts and updates arrived as fast as they were accepted.

**Cause.** The leader admitted writes as fast as the nodes applied them, on half of their CPUs and at the priority of the serving threads, whatever the queries needed.

**Fix.** Nodes report the CPU share of their serving threads, and the leader paces the writes by it. Larger calls are applied at nice 10, with a timeout.
[write-cycle.md](../write-cycle.md) has the options and the cost.

**What failed.** The first fix (5a459678) used `SCHED_IDLE`. An independent test ran another busy process on the node's CPU. The idle thread must be scheduled to notice its timeout, so writes
stayed invisible for up to 3.5 s. That time also entered the pacing, and a delete waited 15 s; a pause is now at most 2 s. Requiring idle time in `/proc/stat` (1bc591cf) repaired a steady load,
but beside bursts 35 of 303 writes were still invisible for over a second.

**Tests.** `WriteAccountPacingTest` and `RunStepsAtLowPriorityTest`.
