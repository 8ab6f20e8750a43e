# A rebuild of yesterday's vectors kept the daily job from publishing

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a `rebuild` during the canary check, the tutorial's job ended with "a later build is loaded".

**Cause.** The job ordered inputs by `build_version`, and a rebuild has its own number there.

**Fix.** It uses the new `input_version`, which rebuilds and recalibrations inherit. The creation time is inherited too, but
concurrent builds can finish in either order.

**Test.** `test_repeated_tutorial_job_respects_later_builds_and_rollbacks`.
