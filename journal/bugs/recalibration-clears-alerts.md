# A recalibration cleared the alerts on failed and stale builds

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `FlashvecBuildFailed` resolved, and the served version's age restarted, without any new data.

**Cause.** The metrics took a recalibration, reshard or rebuild for the newest build, and its time for that of
the vectors.

**Fix.** Only a build of an input clears the failure of one. A version that reuses vectors inherits their
creation time, which `versions` also shows.

**Test.** `test_reshard_keeps_the_build_failure_and_the_age_of_the_vectors`.
