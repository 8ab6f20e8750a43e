# The check of an export missed lost writes

**Found by** an independent test (a model).

**Symptom.** Too high an `--as-of-revision` was accepted for a single lost write, for an index that served nothing,
behind upserts without a change, and for inserts whose rows were updated later (80 of 80 lost). A correct export was
refused if its source had undone some repeated writes.

**Cause.** Only the last write of 512 sampled ids was compared, and only beside a served version.

**Fix.** [The whole history of each field](../export-revision-check.md) is compared, for all ids of the last writes
until they suffice.

**Cost.** More lookups, above all if the writes are no evidence. An export whose source has undone only the last write
is refused, since it equals an earlier export.

**Tests.** `tests/test_stale_exports.py`.
