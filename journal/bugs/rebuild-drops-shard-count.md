# `rebuild` ignored the version's shard count

**Found by.** An independent tester of the daily job (a model).

**Symptom.** A version with `--shards 6` was rebuilt with one shard.

**Cause.** The controller chose the count before the request had inherited the version's settings.

**Fix.** It inherits them first.

**Cost.** None.

**Tests.** `test_rebuild_keeps_the_shard_count`.
