# A low target failed the calibration of filters

Found by an independent tester of the clients (a model).

**Symptom.** A raw index whose queries all rank the rows alike failed at `--recall-target 0.5` with "no list count keeps the recall promise", and passed at 0.9.

**Cause.** A filter's curve ends on a plateau from the target, here at 0.50. A sample too small to bound the 1% rule passed only if every query reached 0.66.

**Fix.** The last margin also accepts queries at the end of their curves, as the unfiltered fit does, and doubles the budget. The mean and the measured tail must still hold.
The deviation between filters was a wrong guess. The tester's one failure at k = 1 with two-dimensional duplicates did not recur in five builds.

**Test.** `test_low_target_is_calibrated_when_all_queries_rank_the_rows_alike`.
