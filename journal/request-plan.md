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
written and updated values have none. `bench` and the audit score the merged answer with a second implementation.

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

## The union had wrong distances

Found by an independent tester (a model). With `k_per_vector`, a row had its distance to the vector that selected it. A nearer vector may have too
many nearer rows to select it. The oracles of `bench` and of the tests made the same assumption, so they agreed.

| Option | Assessment |
| --- | --- |
| Deepen each vector to the largest radius of any | Under `ip`, a long vector can have most of the index within that radius |
| Look up the union's rows by id | One read for each row, a further round trip, and formats 1 to 4 have no id index |
| **Score each vector's lists against all vectors** | No further read. The scoring grows with the square of the vector count |

Only the last was built. A scan returns how much nearer each result is to another vector, averaged over its copies, so the errors of similar vectors
cancel. For 8 vectors on 5,000 raw rows under `ip`, the recall rose from 0.85 to 0.999. On 200,000 rows of `tower`, 12 vectors with
`k_per_vector` 250 take a node 14.8 ms of CPU, against 6.1 ms without it at about the same bytes.

## Every request with several vectors had wrong distances

Without `k_per_vector`, a row kept the distance of the first vector that found it; see [the bug](bugs/several-vectors-wrong-distance.md). All scans now
return reductions. They are applied to the finished answer, so they change its distances and order, and neither its rows nor its reads.

| Option | Assessment |
| --- | --- |
| Run the existing scorer once for each other vector | About 3.4 times the CPU time for 12 vectors |
| Decode only the results of each scan | Not built. A scan has six times the answer's share of results, in nearly all of its lists, and would have to keep a copy of each list |
| Read the lists of the answer's rows again | Not built: a further batch, and by my estimate 30% more reads at k = 3,000 |
| Skip lists beyond a running radius | Not built: exclusions and caps make that radius unsafe, and most lists have a row of the answer |
| **One kernel for all vectors** | It decodes a list once, prepares the weights of 16 vectors in SIMD lanes, and serves all scans of a shard that share the list |

A node's CPU time in ms on 200,000 rows of `tower`, as the range of three alternating runs on a busy machine. The error is the largest excess of a
distance over the exact smallest one, relative to the mean distance. The codes alone cause 0.06.

| Request | 0.5.0 | Now | Error in 0.5.0 | Now |
| --- | --- | --- | --- | --- |
| 3 related vectors, k = 1,000 | 1.8-2.3 | 3.1-3.4 | 0.09 | 0.04 |
| 8 related, k = 100 | 2.1-2.5 | 4.1-4.6 | 0.04 | 0.04 |
| 12 related, k = 3,000 | 5.6-7.0 | 12.4-13.1 | 0.29 | 0.04 |
| 12 unrelated, k = 3,000 | 5.9-8.1 | 12.4-15.3 | 0.22 | 0.06 |
| The same with `k_per_vector` 250 | 19.5-23.9 | 8.5-9.7 | 0.05 | 0.05 |
| 32 related, k = 3,000 | 11.1-13.1 | 33.4-34.6 | 0.27 | 0.05 |

I had expected 45% more, not twice. The profile is flat: the products take 15%, the weights and the decoding 10%, the transforms of the vectors 4% and the
lookups of the results 3%. Only scoring fewer lists would gain much. For that, a later batch could carry the radius that the earlier one has shown.

## A cap that leaves mainly distant rows gave wrong answers

Also found by that tester. A plan for the depth of the answer finds 90% of the rows up to it, but few of the deepest. If the groups are within
clusters, the cap removes nearly all of the query's own cluster, and those deepest rows are the answer. The first guess was that written rows made
the depth look covered. The traces showed a k near the true depth, and a low recall all the same. Without writes, the first answer is short, and
its extrapolation had overestimated the depth enough to hide the fault.

A plan now reads for twice the mean rank of the answer's rows. That is the depth if the cap removes rows evenly, and at most twice the depth.

| Cap 2, k = 1,000, after half as many upserts as built rows | Before | After |
| --- | --- | --- |
| 60,000 clustered rows: mean recall, and the share below 0.8 | 0.931, 11% | 0.967, 0% |
| 20,000 rows, queries in the largest cluster: mean recall | 0.40 | 0.976 |

The lists of seven kinds of capped request on 200,000 rows of `tower` grew by at most 1%.

## Groups that are rare or empty

If the cap leaves fewer than k rows, a plan ranks ever more of them; see [the bug](bugs/cap-waits-for-empty-group.md). It now lowers its k to the
rows that it has found, once the cap has removed 16 times as many, and finishes as a request for that k. The rows of the full groups are final. The
next *round* has a filter that omits those groups, so it finds updated rows by lookups, and reads no list if no row can match.

A filter may point away from its query, so rounds are used early only if the attribute has at most 2 k / cap groups, after 256 capped rows. Other
requests use them after 125,000. On 270,000 rows with three countries and a cap of 2, a search reads 8 lists after an update of an absent id,
and 10 after updates to a new value and to nulls. Both were refused before.

**Open.** A group whose many rows are all deleted or denied is still ranked until it ends or the limit is reached.

## The audit

A sampled request keeps the plain answer of one vector, chosen by its share of the answer, and also the merged answer. The exact search runs for each
vector, bounded by the last 64 ids, and returns each row's smallest distance and group in the same pass. A third pass for those would have added half
of the audit's reads. The reported recall is that of the merged answer. Corrections follow the single vector, because they change its list count, and
could not repair a fault in the merge.

Not audited: merged answers beyond 1,000 vectors in one audit, the rows after a short answer's last one, and requests whose sampled vector has a k
outside the version's range.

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

**Roofline.** The whole request on 200,000 rows of `tower`, as a mean of 40. The first three rows are separate queries, one for each vector, at the
depth that it reaches. On average 10.8 of the 12 vectors reach one.

| Lists | Relative to one plain query at k = 3,000 |
| --- | --- |
| Plain queries for those depths | 3.4 |
| Plain queries for twice those depths, since the filter passes half of the rows | 4.6 |
| Queries with the filter, for those depths | 8.3 |
| The request's scans, which must first find the depths | 11.0 |
| The request's reads, with each shared list once; recall 0.964 | 9.1 |

So the goal of 6 is 1.3 times the roofline, and most of the miss is not in this plan. Calibration samples no fragmented filter, so each vector reads
1.4 times the budget of its columns, and at least 40 lists. Without that factor the request read 7.2 at a recall of 0.949, and with 0.7 in its place
6.5 at 0.933, with a third batch for 20%. The factor stays, since it covers every fragmented filter and one small index cannot show that it is safe to lower.

**CPU.** The profile is flat. The errors, the statistics and the group keys of a scan each looked up every entry in a hash map. One batched lookup for
all three, prefetched dictionary keys and histograms summed by bytes gave identical answers. A node's CPU time on that index fell from 51.9-54.5 ms to
41.4-42.3 ms, in three alternating runs on a busy machine.

| Share of the node's CPU time | Before | After |
| --- | --- | --- |
| Group keys in the scans | 14% | 8% |
| Histogram sums of the filter's summaries | 6.4% | 3.7% |
| Weighted means and statistics, without the error model | 12% | 7% |
| The filter's entries | 5.0% | 6.7% |
| The distances | 1.1% | 1.3% |

The twelve vectors alone take 6.1 ms for 6.6 MB. At that rate the request's 15 MB would take 14 ms, and a mean of 16 ms at 70% load needs about 10.
That goal therefore needs both fewer lists and far fewer than the 18,000 results that the scans annotate.

**Python.** The client's process takes 1.7 ms of CPU for the whole request, of which 1.2 ms are in the calling thread. Encoding it in a loop takes
0.18 ms, so most of that is probably cold caches after a wait of 45 ms. The filter is half of the thread's time.

## Left

- The first batch measures a filter's misses, so it could also lower the budget of the second.
- Calibrate fragmented filters, which would replace their factor of 1.4.
- Test a filter's entries with SIMD, and keep `ResultAttributes` between merges.
- Groups that are large regions take a third batch in 3% to 18% of the requests.

**Tests.** `tests/test_requests.py`, `tests/test_audit.py`, `RequestRecallTest`.

## Costs and limits

- Several vectors usually take two batches of reads. The first shows which vectors have the nearest rows, and the second reads
  further lists only for those. benchmarks.md has the bytes and the latency.
- Behind removed rows, a small k of several vectors often reads the precise lists for each of them.
- A cap reads the lists of the k that its answer reaches. If the codes cannot order the rows within a group, as with near duplicates,
  it reads more lists or the precise lists. Without those, it is refused.
- Include `k` divided by the number of vectors in `--k-range`. A smaller value has the limits of a `k` below the range.
- A request is refused if its cap leaves fewer than `k` of a vector's nearest 250,000 rows.
