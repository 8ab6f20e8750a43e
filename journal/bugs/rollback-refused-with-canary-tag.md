# A canary of another tag blocked `rollback`

**Found by.** An independent tester of the catalog (a model).

**Symptom.** `rollback INDEX` was refused although the index served one tag.

**Cause.** It counted all tag records, including those with only a canary.

**Fix.** It counts the served tags.

**Cost.** None.

**Tests.** `ReconcilerTest.RollbackWithoutATagIgnoresTagsThatAreNotServed`.
