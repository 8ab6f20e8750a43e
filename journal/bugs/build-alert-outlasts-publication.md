# The alert on a failed build outlasted `publish` and `drop`

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `flashvec_build_failed` stayed 1 after a held build was published by hand, or its index dropped.

**Cause.** The metric read only the build records, which are kept for a week.

**Fix.** It ignores a build whose version is served, also after a recalibration, or that started before
its index was last dropped. At first it tested whether the index exists, so a build under another tag brought the alert back.

**Test.** `test_publish_and_drop_clear_the_build_failure`.
