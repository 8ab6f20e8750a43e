# A change to cosine dropped upserted zero vectors

**Found by** an independent test (a model).

**Symptom.** After a build with `--metric cosine`, or a rollback to such a version, a row that was upserted with a zero
vector was absent or had its exported vector.

**Cause.** A version omits a zero vector under cosine. The count of missing upserts was skipped for two versions of one
space, whatever their metrics.

**Fix.** Both commands count the upserts when the metric becomes cosine, and are refused while a row lacks one.

**Cost.** One read of the log at such a change.

**Tests.** `test_change_to_cosine_drops_no_upserted_zero_vector`,
`test_rollback_to_cosine_drops_no_upserted_zero_vector`.
