# A filter that excludes the values near the query missed the recall target

**Found by** an independent tester of the query path (a model).

**Symptom.** "Similar items, but not these brands" got OK answers with a recall of 0.70, and down to 0.15 on `text`.

**Cause.** A list's histogram has at most 32 buckets, and under a `$nin` of scattered values every bucket is eligible. The
query spent its budget on nearby lists without matches, and read more only if it had fewer than k ids. Calibration samples
only ranges that are independent of the query.

## Fix

A filter is *fragmented* if it accepts several ranges of an attribute with several values per bucket.

Before any read, the match rates of such a filter are corrected from the sampled entries of each range of ranks. It gets
1.41 times the budget, at least 40 lists, and the lists of k = 40 at least.

After the scan, each filtered query computes its *late share*: the share of its results that only the second half of its
lists has. On `text`, `rec` and generated data, over 25 kinds of filter and k from 10 to 1,000, it predicted the mean recall
about equally, apart from nearly exhausted rankings:

| Late share | 0.06 | 0.12 | 0.18 | 0.25 | 0.35 | 0.5 |
| --- | --- | --- | --- | --- | --- | --- |
| Recall with the raw encoding | 0.98 | 0.94 | 0.92 | 0.83 | 0.69-0.79 | 0.14-0.56 |

Codes cost another 0.02 to 0.07. For a target of 0.9, a query reads more above 0.16, and from then on above 0.11. If
calibration covers its filter, and the scan confirms the estimated shares, the limit is 0.29 plus two standard errors
instead. Such queries nearly always keep one batch, and stored versions their answers.

A second tester (a model) then found 0.82 to 0.88 for a `$nin` of the nearest of 12 or 20 categories, whose histograms are
exact. Several ranges therefore also get the strict limit if the nearest lists have under half of their overall share. One
range that lies away from the query gets 1.41 times the budget instead, which raised the worst case from 0.879 to 0.894,
with a standard error of 0.006. Ranges chosen to avoid the query's neighbors still had 0.880 on other data, and one distant
category 0.84, so they now get the strict limit and at least 40 lists. No query shows whether its range was chosen so, and all that lie away from it pay.

A shard on release 0.3.0 reports no statistics, so during an upgrade a query that uses one reads no further batch.

## Failed attempts

| Attempt | Result |
| --- | --- |
| Relying on the correction before the read | It lowered the further batches for the brands of 100 rows from 60% to 24% on `rec`, but for 1,000 rows only from 98% to 96% |
| Reading more if fewer entries match than estimated | The ratio was 0.77 at a recall of 0.71, and 0.76 at 0.97 |
| One limit of 0.2 for all filters | 15% to 38% of ordinary queries read a second batch, and one `$nin` had only 0.906 |
| The strict limit for every filter whose matches rank late | 57% to 87% of the queries of plain ranges read a second batch, and stored versions changed their answers |
| The late share of a small k alone | Too noisy: even 16 results gave 0.79 to 0.86 at k = 1. It uses 40 results |

## Cost

Each row has 200,000 to 300,000 rows, 2,000 brands from k-means, and 50 to 200 unseen queries, searched on the same
stored version before and after. The raw `rec` index has a new seed, and was first searched after the limits of the late share were fixed.
The 10M preset was not measured.

| Index, k | Filter | Recall before | After | MB before | After | Further batch |
| --- | --- | --- | --- | --- | --- | --- |
| `text`, 1,000 | None | 0.906 | 0.906 | 0.31 | 0.31 | 0% |
| | A country with 25% | 0.910 | 0.910 | 0.83 | 0.83 | 0% |
| | Not 200 random brands | 0.910 | 0.952 | 0.36 | 0.54 | 6% |
| | Not the brands of the nearest 100 | 0.774 | 0.955 | 0.44 | 1.57 | 92% |
| | Of the nearest 1,000 | 0.633 | 0.949 | 0.75 | 4.28 | 100% |
| | 20 random brands | 0.892 | 0.977 | 15.0 | 39.9 | 58% |
| `rec`, 1,000 | None | 0.909 | 0.909 | 0.43 | 0.43 | 0% |
| | A country with 25% | 0.909 | 0.913 | 1.47 | 1.49 | 2% |
| | Not 200 random brands | 0.915 | 0.949 | 0.54 | 0.78 | 4% |
| | Not the brands of the nearest 100 | 0.793 | 0.932 | 0.64 | 1.67 | 64% |
| | Of the nearest 1,000 | 0.644 | 0.934 | 1.01 | 5.25 | 98% |
| Raw `text`, 10 | Not 200 random brands | 0.942 | 0.994 | 0.87 | 2.26 | 0% |
| | Not the brands of the nearest 1,000 | 0.278 | 0.972 | 0.77 | 14.9 | 99% |
| Raw `rec`, 1 | The same | 0.285 | 0.975 | 0.72 | 16.8 | 96% |
| Raw `rec`, 10 | The same | 0.243 | 0.951 | 0.71 | 16.8 | 96% |
| Raw `rec`, 1,000 | The same | 0.625 | 0.960 | 5.57 | 30.3 | 100% |

On raw `rec`, the lowest mean of all 71 pairs of filter and k was 0.905.

**Test.** `test_excluding_the_nearest_brands_keeps_the_promise` in `tests/test_filter_recall.py`.
`FilterBuildTest.OneScanOfFewListsKeepsThePromise` once required one scan for every query. It now requires that the first scan
alone has k ids and keeps the target, for every range. Its limit on further scans only bounds their cost: one in 100 of the queries with
matches nearby, and 3 in 100 of all. Of the 700 queries, 10 have one. No check of a single query is without such false alarms.
