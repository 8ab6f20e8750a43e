# The alert on a failed build outlasted `publish` and `drop`

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `flashvec_build_failed` stayed 1 after a held build was published by hand, or its index dropped.

**Cause.** The metric read only the build records, which are kept for a week.

**Fix.** It ignores a build whose version is serving or on standby, or whose index no longer exists.

**Test.** `test_publish_and_drop_clear_the_build_failure`.
