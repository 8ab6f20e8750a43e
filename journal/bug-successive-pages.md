# Successive pages missed the recall target

**Found by** the developers of exclusions, and measured by an independent tester of daily operation (models).

**Symptom.** With pages of 100 on `rec`, each excluding all earlier ones, recall fell below 0.90 from page 14, and to 0.824
on page 21.

**Cause.** Calibration excluded the nearest rows, or one answer for k = e. Successive pages read nearly the same lists, so a
row beyond those is missed by every page. All misses among the nearest k + e rows then count among k.

**Fix, in part.** Calibration also scores the page that follows the first e ids of the same ranking, for e up to 32 k. The
lowest of the 21 pages now has 0.928 on `rec` and 0.940 on `text`. On 60,000 generated rows, page 31 of 50 ids went from
0.713 to 0.934. A stored version needs a `recalibrate`.

**Cost.** Requests that exclude more than k ids read more lists.

**Open.** Page p allows only 1 / p of the miss rate, so far later pages need nearly every list, which every request with
that many exclusions would pay. Page 151 of 10 ids has 0.20 (0.13 before). Lists of 0.2.0 remain uncalibrated for exclusions.

**Test.** `tests/test_paging_recall.py`, whose case of 151 pages is expected to fail.
