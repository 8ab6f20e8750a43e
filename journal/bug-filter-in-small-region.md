# Filtered queries of a small region missed the recall target

**Found by** an independent tester of recall (a model).

**Symptom.** In a hard region with 6% of the log, a filter for half of the rows had a recall of 0.77 to 0.94 at k = 10.

**Cause.** The filter's budget has one margin for all queries. It could choose fewer lists than the unfiltered count, which is
fitted for each kind of query.

**Fix.** Without value lists, a filter reads at least 1.5 times the unfiltered lists, or as many entries if that takes fewer.
Six seeds now have 0.91 to 0.95. A version of 0.3.0 needs a `recalibrate`.

**Cost.** On `text` at k = 100, such a filter reads 20 lists instead of 19.

**Test.** `test_a_filter_keeps_the_promise_in_a_small_region_of_the_log` in `tests/test_filter_recall.py`.
