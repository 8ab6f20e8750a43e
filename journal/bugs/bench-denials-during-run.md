# `bench` counted ids that were denied during a run as misses

**Found by** a developer (a model).

**Symptom.** It reported a recall of 0.36 for a healthy index when two thirds of the ids were denied during the run.

**Cause.** The ground truth had the denylist of the start.

**Fix.** Each answer keeps its denylist revision. If one differs, the ground truth is obtained again after the run. An
answer of a revision in between is scored without its ids that are denied by then, at the k that remains. It is left out
if one of its neighbors has been allowed meanwhile, or if the denylist is as it began. An id that is both denied and
allowed within a run that also has other changes can still count as a miss, since no stored denylist has it.

**Cost.** A second exact search after such a run.

**Test.** `test_ids_denied_during_a_run_are_not_misses` in `tests/test_bench_ground_truth.py`.
