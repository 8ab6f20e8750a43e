# A region that the log lacks misses the target (open)

Found by the developers, and measured by an independent tester (all models).

**Symptom.** Of two synthetic regions of 20,000 rows, the one that the log lacks gets 0.67 at k = 100 until an audit corrects it.
Negated queries at 2% of the traffic on 150,000 rows of `rec` get 0.867, and 0.899 after the correction. Their
[first case](training-reach.md#traffic-unlike-the-log), with 10M rows, has not been rerun.

**Cause.** The probe model extrapolates. Its rule for outliers looks at the distance to the best list, which is small in a dense region.

**Attempt.** Appending 200 random base vectors to the log of 2,000 raised the region to 0.895, with lists of the same size.
That experiment is not built in. Each stand-in must omit its own id, stay out of the gate's report, and never fail a build whose real
queries are served. Under `ip`, items [say nothing about users](embedding-spaces.md), so it would not help negated queries.

**Test.** The expected failure `test_region_that_the_log_lacks_reaches_the_target_before_any_audit`.
