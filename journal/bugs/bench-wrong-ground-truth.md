# `bench` scored answers against the wrong ground truth

**Found by** an independent tester of the operator's tools (a model); the manual admitted the case of denied
ids.

**Symptom.** A publication during a run lowered `recall_mean` from 0.958 to 0.816. Denied ids counted as
misses.

**Cause.** The ground truth was that of the version at the start, without the denylist, and answers of any
version were scored.

**Fix.** Only answers of that version are scored, and a run that only another version answers fails. The
ground truth omits denied ids, also [during a run](bench-denials-during-run.md). A
second tester (a model) showed that a `--groundtruth` file then gave a recall of 1 if its neighbors were
denied, so a file with fewer than k others is refused.

**Test.** `test_bench_*` in `tests/test_operator_reports.py`, and `tests/test_bench_ground_truth.py`.
