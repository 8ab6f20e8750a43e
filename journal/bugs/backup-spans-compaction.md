# The intact version of a backup could not be published

**Found by** an independent test of operations (a model).

**How it showed.** A recursive copy had the catalog from after a compaction, and the versions from before it. All queries
were refused, and `publish` of the intact version exited with 0 and changed nothing.

**Cause.** `publish` and `load` always replaced a version by its compaction.

**Fix.** They keep the named version if the compaction has a missing or damaged object, and `adopt-store` publishes it.
A log is not trimmed further while the store lacks an object of a served version.

**Cost.** The served versions' objects are listed each time that the trimmed revision advances.

**Tests.** `test_backup_that_spans_a_compaction_serves_its_intact_version`.
