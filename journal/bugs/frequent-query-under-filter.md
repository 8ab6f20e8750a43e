# A frequent query missed the target under a filter (partly fixed)

Suspected by an independent tester, and reproduced by a developer (both models).

**Symptom.** A vector with 3% of the log got as little as 0.5 under one filter, and 0.88 over many. No recalibration could change that.

**Cause.** The fit of filters keeps the mean of all queries. A frequent query has other neighbors under each filter, and nothing averages out its misses.

**Fix.** A model with attributes stores its frequent queries. With a filter, these read the lists of twice their k, and of at least k = 320 at the default target, and
get the strict check of their scan.

The share of pairs of a query and a filter below 0.89, for 12 frequent queries, 40 ranges and 100,000 rows, at k = 10 / 100 / 1,000:

| | `rec` | `text`, with a new seed |
| --- | --- | --- |
| Before | 6.5% / 6.2% / 3.1% | 4.0% / 1.0% / 0.4% |
| Only the strict check | 4.0% / 4.8% / 3.1% | |
| After | 1.9% / 0 / 0 | 0.4% / 0 / 0 |

**Open.** One pair is a single query, whose recall is not promised. The lowest now has 0.8 at k = 10. The codes cause the rest: with 32 times
the probe k, synthetic data still has 0.8. Each cell has the share of 600 pairs below 0.89 at k = 10, and their mean list count.

| Attempt | Synthetic, two seeds | `rec` | `text` |
| --- | --- | --- | --- |
| None | 0, 136; 0.3%, 76 | 0, 185 | 2.0%, 88 |
| Four times the probe k | 0.5%, 466; 0, 155 | 0, 577 | 0.3%, 351 |
| Repeating the search, with precise lists from a third of the usual code error | 0, 299; 0, 223 | 0, 701 | 0.3%, 332 |
| Always the precise lists | 0, 286; 0, 214 | 0, 498 | 0, 282 |

None was kept. The last makes the most frequent queries, whose mean recall is 0.97 to 0.98, read 2 to 3 times the lists in several batches, and it needs a version with precise lists.

With the precise tier as the default, 60,000 rows of `tower`, 12 frequent queries and 50 ranges have 0.8% / 0.3% / 0 of the pairs below 0.89 at k = 10 / 30 / 100,
and the lowest has 0.8. Twelve other queries have 10.8% / 6.8% / 3.7%. No further option was built: the one that works makes the most frequent queries slower.

Two further attempts used 30,000 rows under `ip`, 20 frequent queries and 150 ranges at k = 10. The second changes to the precise lists only if two
results are that close to two further ones, since one miss is allowed. Each cell has the share of the pairs below 0.89, the lowest, and the lists for a range of 10% / 50%.

| Attempt | Gaussian | `text` |
| --- | --- | --- |
| None | 0.67%, 0.8; 18 / 55 | 0.7%, 0.8; 24 / 44 |
| The precise lists from the first batch | 0, 1.0; 481 / 320 | 0, 1.0; 323 / 324 |
| Only within one standard error | 0.53%, 0.8; 42 / 80 | 0.37%, 0.8; 24 / 44 |
| Within two | 0.03%, 0.8; 66 / 128 | 0.1%, 0.8; 40 / 76 |

Neither was kept. The first gives the most frequent requests 6 to 27 times the lists, although over 99% of them reach the target. The second leaves the lowest recall as it is.

An audit now [corrects such a pair](../shortfall-regions.md#traffic-that-repeats-a-few-queries) if it is the traffic's main request. One with 0.8 stayed there when it only checked its answer,
and reached 1.0 in the stricter region of the next audit.

**Cost.** Further lists for those few vectors under filters, and a comparison with each for every filtered query.

**Test.** `test_frequent_queries_reach_the_target_under_nearly_every_filter`, and an expected failure in `tests/test_known_issues_recall.py`.
