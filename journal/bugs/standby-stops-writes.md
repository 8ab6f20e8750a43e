# A standby that could not be compacted stopped all writes

**Found by** an independent test (a model).

**Symptom.** With one damaged byte in the previous version, its writes filled `node.write_memory_mb`. No command
unloaded it.

**Cause.** Every loaded version counts toward the budget, and `unload` accepted only canaries.

**Fix.** `unload` accepts the previous version. The controller unloads a version that is not serving, if its last
compaction failed, a node has used three quarters of its budget, and such versions hold over a quarter. Waiting for two
failures took over two minutes with a missing object, since each retries its task 8 times.

**Cost.** The rollback target is lost in that case, until `publish` loads it again. Writes may be refused until the
first compaction has failed.

**Tests.** `test_standby_that_cannot_be_compacted_does_not_stop_the_writes` and `test_previous_version_can_be_unloaded`.
