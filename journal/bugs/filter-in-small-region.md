# Filtered queries of a small region missed the recall target

**Found by** an independent tester of recall (a model).

**Symptom.** In a hard region with 6% of the log, a filter for half of the rows had a recall of 0.77 to 0.94 at k = 10.

**Cause.** The filter's budget has one margin for all queries. It could choose fewer lists than the unfiltered count, which is
fitted for each kind of query.

**Fix.** Without value lists, a filter reads at least 1.5 times the unfiltered lists, or as many entries if that takes fewer.
Six seeds now have 0.91 to 0.95. A version of 0.3.0 needs a `recalibrate`.

Another tester (a model) then found 0.70 to 0.83 for ranges that read 8 to 16 value lists, too few for their late share to show it.
A query now reads at least 40 value lists, and four seeds have 0.98 or more.

**Cost.** On `text` at k = 100, a filter for half of the rows reads 20 lists instead of 19. With value lists, a small k reads up to five times as many.

**Test.** `test_a_filter_keeps_the_promise_in_a_small_region_of_the_log` in `tests/test_filter_recall.py`.
