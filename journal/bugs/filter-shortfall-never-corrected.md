# Recalibrations did not correct the recall of a filter

**Found by** an independent tester who followed the journal's known limits (a model).

**Symptom.** Under a `$nin` of nearby brands, the audit reported a recall of 0.70. Four recalibrations left it at 0.72.

**Cause.** A recalibration samples its own filters, and does not learn from those of the traffic.

**Fix.** Each query now [checks its own scan](filter-excludes-near-values.md), so this shortfall does not arise.
Recalibration still does not learn from real filters. It therefore cannot correct a filter whose results lie so deep that
the codes misrank too many of them. On 300,000 rows of `text` at k = 1,000, excluding the brands of the nearest 10,000 rows
gives 0.924, and of the nearest 30,000 rows 0.898 (30 queries each).

**Test.** `tests/test_filter_recall.py`.
