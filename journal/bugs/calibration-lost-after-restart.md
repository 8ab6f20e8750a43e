# After a restart, `reshard` calibrated on base vectors

Found by independent testers of the core and of the operator tools (models).

**Symptom.** After a rolling restart, `reshard`, `recalibrate` or `rebuild` without `--queries` replaced a version that
kept the target by one that missed it.

**Cause.** The live sample is in RAM, and an empty one selected base vectors, whatever the served version had used.

**Fix.** A version stores its calibration sample. With fewer than 300 live queries, those commands and the next `build`
in the same space use it. The three commands refuse a version of 0.3.0 that had real queries, and ask for `--queries`.

**Cost.** A recalibrated version keeps one more object, the output of its `pin` task.

**Test.** `test_version_without_a_live_sample_is_recalibrated_on_its_own_queries`.
