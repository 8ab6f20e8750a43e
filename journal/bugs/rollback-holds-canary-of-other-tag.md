# A rollback of one tag failed the canary job of every other tag

**Found by** an independent test (a model).

**Symptom.** `build --canary-queries` refused to publish tag `b` while tag `a` was rolled back.

**Cause.** The command read the index's flag, which is set if any tag is held.

**Fix.** It reads the flag of the tag's own versions.

**Cost.** None.

**Tests.** `test_rollback_of_one_tag_does_not_hold_the_canary_job_of_another`.
