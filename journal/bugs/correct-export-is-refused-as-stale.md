# A correct export was refused as stale

**Found by** an independent test.

**Symptom.** The daily build was refused if an unchanged attribute was a float32 or absent from the upserts, if the source
had undone the last write, or if an upsert for another tag had recreated deleted rows.

**Cause.** Any one earlier value made a write missing, one missing write sufficed, and an upsert for another tag without
attributes was not seen.

**Fix.** A changed value shows that a write is present, a refusal needs [a significant excess](../export-revision-check.md)
of missing writes, and such an upsert ends a delete.

**Cost.** A single lost write was no longer detected, [until a later fix](export-check-misses-writes.md).

**Test.** `tests/test_stale_exports.py`.
