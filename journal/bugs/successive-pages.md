# Successive pages missed the recall target

**Found by** the developers of exclusions, and measured by an independent tester of daily operation (models).

**Symptom.** With pages of 100 on `rec`, each excluding all earlier ones, recall fell below 0.90 from page 14, and to 0.824
on page 21.

**Cause.** Calibration excluded the nearest rows, or one answer for k = e. Successive pages read nearly the same lists, so a
row beyond those is missed by every page. All misses among the nearest k + e rows then count among k.

**Fix.** Calibration also scores the page that follows the first e ids of the same ranking, for e up to 32 k. Page p allows only
1 / p of the miss rate, so calibrating more would make every request with that many exclusions read nearly all lists.

Beyond the largest e that calibration has measured with pages, a query checks itself, if that many excluded ids precede its
answer. It is repeated with twice the lists and groups, none skipped. The ids that are new, excluded or not, predict those
that are still missing, and it stops when these are few compared with k. Versions of 0.3.0 do so from the sixth
page (the fifth has 0.915 to 0.949 on `text` and generated rows, for k from 10 to 1,000), and lists of 0.2.0 whenever exclusions displace about k / 4 results.

| Case | Before | After | Lists before | After |
| --- | --- | --- | --- | --- |
| `rec`, the lowest of 21 pages of 100 | 0.824 | 0.926 | | |
| `rec`, page 151 of 10 | 0.20 on generated rows | 0.960 | | 1,556 |
| `text` in three shards, page 101 of 20 | | 0.962 | | 1,085 |
| `rec` built by 0.3.0, page 11 of 100 | 0.947 | 0.967 | 238 | 754 |
| `text` built by 0.2.0, page 3 of 100 | 0.901 | 0.934 | 34 | 200 |

A second tester (a model) found 0.84 on pages 23 to 32 while only calibration covered them: it measures e in steps of four, so
its largest e with pages can be 8 k. The check therefore starts at the measured value, not at 32 k.

**Cost.** A checked request takes at least two batches and three times the lists. `recalibrate` spares a stored version that
for its first 8 to 32 pages. Exclusions that are far from the query cost nothing more.

**Open.** The codes of 0.2.0 were not sized for exclusions. With e = 10 k they are [too coarse](denied-region.md) for over half
of the queries, whatever these read.

**Test.** `tests/test_paging_recall.py`.
