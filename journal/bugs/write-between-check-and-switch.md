# A write between the check of a publication and its switch was lost

**Found by** a review of the check.

**Symptom.** While a version of another space was loading, an upsert was acknowledged. The version was then served without it, although the
publication had no `--allow-missing-upserts`. So was a version under `cosine` without a zero vector.

**Cause.** The log was read once, before the loading.

**Fix.** The leader [refuses such writes](../upserts-across-models.md#between-the-check-and-the-switch) from the check on, also for a rollback. A repetition of a
committed call still returns its revision.

**Cost.** Writes of the index wait for two or three requests to the store and one etcd commit, once in each publication or rollback that changes the space,
metric, tag or attributes.

**Limits.** A commit that timed out, and that the store executes after the edit, is not seen.

**Test.** `test_upsert_that_a_loading_version_cannot_hold_is_refused`.
