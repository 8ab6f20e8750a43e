# A filter together with exclusions missed the recall target

**Found by** an independent tester of the core (a model).

**Symptom.** A range for 4% of 400,000 rows of `text`, with k = 100 and the 2,000 nearest matches excluded, got a recall of
0.66. Either alone got 0.92 or more.

**Cause.** No round of calibration combines the two, and the product of their predictions was too low.

**Fix.** With more than k / 4 excluded or denied results, the strict limit of the
[late share](filter-excludes-near-values.md) applies. Excluded ids count toward that share too: they are usually earlier
pages, and the rows that those missed are among the k nearest that remain.

**Cost.** Such a query may read further batches. Its bytes were not measured.

**Test.** `test_successive_pages_of_a_filter_keep_the_promise` in `tests/test_filter_recall.py`.
