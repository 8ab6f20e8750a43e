# Another model's log passed the space check (partly fixed)

Found by the developers, and measured by an independent tester (all models).

**Symptom.** A new model's tag was recalibrated on the old model's log without an error.

**Cause.** Two models with a similar spectrum pass the test against rotated queries. The stronger test, whether the queries
prefer the other model's items, ran only in the build that changed the space.

**Fix.** A version's row sample holds that of the previous space, and its successors inherit it. Every `build`, `rebuild`,
`recalibrate` and `reshard` applies the stronger test. That doubles the row sample.

**Open.** The log of a similar model that the index never served, or of a later one, still passes: there are no items of its
space to compare with. In [the earlier measurements](../embedding-spaces.md), a wrong log scored 0.90 and a right one 0.85,
so no threshold separates them. None can: for any items and any log, some two-tower model produces both.
Comparing the log with the live sample cannot decide it either: a first build has none, and the right log of a new caller also differs from it.

The real queries of such an index now reach the target, through [the bounds of the sample](region-absent-from-log.md): 0.927 instead of 0.867
in `test_log_of_a_similar_model_does_not_lower_the_recall_of_real_queries`. They read more than the report says until a recalibration.

**Tests.** `test_log_of_the_previous_model_is_refused_by_every_later_calibration`, and the expected failure
`test_log_of_a_similar_model_that_was_never_served_is_refused`.
