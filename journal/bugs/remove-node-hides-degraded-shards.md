# `remove-node` hid degraded shards

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Shards with one replica were not counted in `flashvec_shards_degraded`.

**Cause.** The metric compared ready with assigned replicas, and the command removes the assignment.

**Fix.** It also compares with `controller.replicas`. A cluster with fewer nodes than that is reported as
degraded.

**Test.** `test_shard_is_degraded_after_its_replica_was_removed`.
