# Too high an `--as-of-revision` lost acknowledged writes

**Found by** a review of the manual, which stated that this cannot be detected.

**Symptom.** A build whose revision was read after its export published the rows as they were before the writes in between.

**Cause.** The build trusted the number.

**Fix.** The publication [compares the version with the last writes](../export-revision-check.md) up to that revision, and is
refused if they are missing.

**Cost.** Up to 1,536 reads of the id index and one pass over the recent log, for each build from files of an index with writes.

**Test.** `tests/test_stale_exports.py`.
