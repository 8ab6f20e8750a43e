# A node never finished leaving a failed drive

**Found by** an independent tester of nodes and drives (a model).

**Symptom.** Under 50 gRPC queries/s, a node was still degraded 90 s after a drive was taken out of service,
and ready 1.1 s after the last query.

**Cause.** Queries read the old extents until the whole shard had moved. Their reports for partitions that had
already moved counted as new damage, and every eighth one made all partitions pending again.

**Fix.** A report counts only if the list is damaged at its present location. Queries use moved partitions
after each step, and reports no longer suspend a scrub or a move. It costs one more read per reported list,
and a saved layout per step.

**Test.** `RestartTest.ReportsOfMovedListsDoNotDegradeTheShardAgain`.
