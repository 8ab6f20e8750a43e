# `bench --filter --groundtruth` reported a recall of 1 after denials

**Found by** an independent tester of the `bench` fixes (a model).

**Symptom.** With k = 100 and 10 denied neighbors in the file, it reported 1.000 for an exact 0.796.

**Cause.** Under a filter, a row of fewer than k neighbors was taken to hold all matching rows.

**Fix.** An answer with more ids than its row disproves that, and fails the run.

**Test.** `test_filtered_file_with_fewer_neighbors_than_the_answer_is_refused` in `tests/test_bench_ground_truth.py`.
