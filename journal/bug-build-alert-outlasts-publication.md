# The alert on a failed build outlasted `publish` and `drop`

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `flashvec_build_failed` stayed 1 after a held build was published by hand, or its index dropped.

**Cause.** The metric read only the build records, which are kept for a week.

**Fix.** It ignores a build whose version is served, also after a recalibration, or whose index no longer exists. If a dropped
index is built again under another tag, the old failure counts again until its record expires.

**Test.** `test_publish_and_drop_clear_the_build_failure`.
