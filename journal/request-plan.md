# Several vectors and group caps

## Problem

A feed request has several vectors and a cap for each creator. As separate queries, they pin no common version, read shared
lists repeatedly, and each read for the whole k. A cap applied by the client leaves fewer than k rows.

## Design

The answer reaches some *depth* among the nearest rows of each vector. `RequestPlan` runs one `QueryPlan` for each vector in
lockstep, and gives each its depth as its k. With one vector and a cap, the first batch is for 1.2 k. With several, it has half of the
lists of half an even share. Each vector's first distances are extrapolated to the radius of the answer, and the second batch
reads only for the vectors with a share of it.

Scans return the attribute keys of their results, which serve both the cap and `return_attributes`. Codes would be smaller, but
written and updated values have none. The audit gets the plain answer of one vector, chosen by its share of the answer, so it checks
neither the merge nor the cap. `bench` does, with a second implementation.

The tables are single runs in one process, on builds with default options and the attributes of `benchmarks/check_requests.py`.
"Small `rec`" is 200,000 rows. Ratios are lists relative to a plain query. [docs/benchmarks.md](../docs/benchmarks.md#requests) has the final figures.

## A cap on near duplicates gave wrong answers

Calibration measures misranking only at the last result. A cap adds a cutoff to each full group, and the rows of a group can be far
closer to each other than the errors of the codes. Capped scans now report errors. `EstimateCapMissRate` sums the probabilities that
rows cross their group's cutoff, less the same sum without the cap, which calibration covers.

| 100,000 rows of `tower` in groups of 10 variants; 60 requests | Recall before | After | Ratio before | After |
| --- | --- | --- | --- | --- |
| 1 by group, k = 1,000 | 0.565 | 0.935 | 1.33 | 2.39 |
| 3 by group, k = 2,000 | 0.694 | 0.947 | 1.07 | 2.99 |
| 3 by group, k = 10 | 0.732 | 0.928 | 1.51 | 3.89 |
| 3 by an independent seller, k = 2,000 | 0.917 | 0.917 | 1.03 | 1.03 |

Ordinary regions have the same fault in a mild form. With 3 by brand at k = 100 on small `rec` and no remedy, the quarters of the requests
by that estimate had 0.004, 0.012, 0.018 and 0.028, and a recall of 0.926, 0.906, 0.895 and 0.882.

| Remedy, for that request | Recall | Ratio |
| --- | --- | --- |
| None | 0.902 | 1.36 |
| Precise lists above an estimate of 0.015 | 0.948 | 9.3 |
| **Up to four times the k as far as 0.035, and precise lists above** | 0.939 | 4.2, median 2.2 |

## Several vectors behind removed rows gave wrong answers

Found by an independent tester (a model). Behind the nearest 500 rows of 32 vectors, each vector has lost only a few rows, so its plan keeps the
codes. The merged answer is still as dense as that of one vector behind 500 rows. Such requests now scan with errors and apply
`EstimateCodeMissRate` to the merged rows. If those are displaced and the rate exceeds 0.06, every vector reads the precise lists.

| Recall on 50,000 rows of `tower` | k = 1 | 10 | 32 |
| --- | --- | --- | --- |
| Before | 0.75 | 0.84 | 0.85 |
| A displaced vector is never treated as negligible, which was the first guess at the cause | 0.893 | 0.855 | 0.851 |
| **Also the estimate for the merged answer** | 0.997 | 0.987 | 0.984 |

Together they raised the bytes of the whole request from 9.1 to 11.2 times a plain query on `rec`, from 9.3 to 10.5 on `text`, and from 7.7 to 8.1 on
`tower`, at the same recall. The first test is therefore too broad for filters that remove few rows.

## The whole request

Twelve vectors, 10,000 seen ids and seven conditions at k = 3,000, without the cap; 40 requests. Each row includes the earlier ones.

| Change | Small `rec`: ratio, third batches | `tower` 1M |
| --- | --- | --- |
| Start | 41.7, 15% | |
| [A few excluded ids get few lists](exclusions.md#default-builds) | 15.8, 13% | |
| One radius for all vectors; first scans yield three even shares instead of k and all seen ids, which halves the CPU time | 14.9, 0% | |
| A first batch with a quarter of its lists, and depths from the found rows | 12.1, 60% | 9.2, 10% |
| Half of its lists, and depths extrapolated from the first rows | 9.8, 8% | 10.3, 10% |
| Unread lists of the first batch no longer count as lists without matches, and a few more removed ids cause no third batch | 9.9, 3% | 8.5, 0% |
| [A weighted budget for fragmented filters](access-paths.md), with the cap | 8.4, 5% | |

Three lists hold about 500 entries, so the far end of a small first batch says nothing about the depth. That caused the 60%.

**Roofline.** Without the filter, the twelve vectors read 2.2 (small `rec`), 2.7 (`text`) and 3.3 times (`tower`) the lists of one. A filter
that passes a scattered half needs 1.7 times the lists, which gives 3.7 to 5.6. The rest is margin: the recall is 0.96 to 0.98, because a
fragmented filter reads at least 40 lists and 1.4 times its budget for every vector.

**CPU.** The profile is flat: a fifth for the group keys, of which 9% are cache misses in the dictionary; 14% for the errors; 12% for the
filter's summaries; and 7% for its entries. The distances themselves take under 5%. A mean of 16 ms needs a quarter of that time, and so far fewer
than the roughly 20,000 results that the scans of one request now annotate.

## Left

- The first batch measures a filter's misses, so it could also lower the budget of the second.
- Prefetch the dictionary in `TupleCollector`, and keep `ResultAttributes` between merges.
- Groups that are large regions take a third batch in 3% to 18% of the requests.

**Tests.** `tests/test_requests.py`, `RequestRecallTest`.

## Costs and limits

- Several vectors usually take two batches of reads. The first shows which vectors have the nearest rows, and the second reads
  further lists only for those. benchmarks.md has the bytes and the latency.
- Behind removed rows, a small k of several vectors often reads the precise lists for each of them.
- A cap reads the lists of the k that its answer reaches. If the codes cannot order the rows within a group, as with near duplicates,
  it reads more lists or the precise lists. Without those, it is refused.
- Include `k` divided by the number of vectors in `--k-range`. A smaller value has the limits of a `k` below the range.
- A request is refused if its cap leaves fewer than `k` of a vector's nearest 250,000 rows.
