# `bench` ignored `--recall-quantile`

**Found by** an independent tester (a model), as a lead.

**Symptom.** `meets_service_level` could be true although too few queries reached the target individually.

**Cause.** The summary judged only the mean and the 1% tail.

**Fix.** It also judges the version's quantile, at 95% confidence like the tail.

**Test.** `RecallSummaryTest.JudgesTheQuantile`.
