# `unpublish` deleted the version that was served

**Found by.** Independent testers of the catalog, of the operator's tools and of the daily job (models).

**Symptom.** After a rollback and two held builds, a plain `unpublish` deleted the served version, so its
documented undo was `NOT_FOUND`.

**Cause.** `ExpireVersions` ranked unloaded versions only by registration, and the served one was the oldest.

**Fix.** The index records the last served version of an unpublished tag, which is exempt from expiry and,
when published again, from the check of the vector count.

The first form kept that record after the tag was served again, as an independent tester of the fix (a model) found.

**Cost.** One more stored version for each unpublished tag.

**Tests.** `ReconcilerTest.KeepsTheLastServedVersionOfAnUnpublishedTag`.
