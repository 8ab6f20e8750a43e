# `drain` waited forever for a replica that could not be loaded

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With one object of the standby version missing, `drain` printed nothing and did not end.

**Cause.** Its timeout covered only shards for which no other node had been chosen.

**Fix.** A persistent loading failure of the chosen node starts the same timeout, and the error names it.

**Cost.** None.

**Tests.** `test_drain_fails_if_the_replacement_cannot_load_a_shard`.
