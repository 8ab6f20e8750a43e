# Which queries need their lists

## Problem

On 10M `tower` rows in six shards, the median query scans 360 lists, the 99th percentile 2,500 and the largest over 5,000.
[Those are the queries that miss their deadline](where-the-time-goes.md), and the service level allows 0.1% of misses. A few of
them had shown a recall of 0.995, so I expected most of the tail to be overscan. It is not.

All figures are counts from the serving code in one process, against the exact neighbors of queries that no build saw, with
`--k-range 1000:3000 --max-excluded-ids 1000`. The index has 4 copies and lists of 187 entries. A throwaway driver recorded each query's path
and recall curve. Near the target, 0.001 of recall costs 1% of the lists, and 1.5% for the hardest queries.

## Who reads what

20,000 queries at k = 3,000, before the change. *Need* is the median count with which a single query reaches 0.90, and *factor* the multiple
of the predicted counts with which the row's mean does.

| By prediction | Predicted | Need | Factor | Scanned | Recall |
| --- | --- | --- | --- | --- | --- |
| 90% to 95% | 1,303 | 1,328 | 1.04 | 1,459 | 0.902 |
| 95% to 98% | 1,775 | 1,722 | 0.97 | 1,929 | 0.906 |
| 98% to 99% | 2,410 | 2,048 | 0.87 | 2,574 | 0.911 |
| 99% to 99.5% | 2,962 | 2,435 | 0.81 | 3,232 | 0.919 |
| The rest, at the model's limit | 3,049 | 2,656 | 0.84 | 3,278 | 0.919 |

| By scanned lists | Predicted | Need | Factor | Scanned | Recall |
| --- | --- | --- | --- | --- | --- |
| Up to 50% | 267 | 215 | 0.90 | 277 | 0.912 |
| 50% to 90% | 746 | 724 | 1.00 | 815 | 0.904 |
| 90% to 99% | 1,606 | 1,448 | 1.00 | 1,848 | 0.907 |
| 99% to 99.7% | 2,021 | 1,878 | 1.00 | 3,397 | 0.927 |
| 99.7% to 99.9% | 2,660 | 2,546 | 0.97 | 4,071 | 0.936 |
| The rest | 1,834 | 1,963 | 1.19 | 4,623 | 0.936 |

| By path | Share of the queries | Of the largest 1%; 0.1% | Predicted | Scanned | Recall |
| --- | --- | --- | --- | --- | --- |
| The prediction alone | 94.4% | 33%; 0% | 593 | 630 | 0.908 |
| [Resembles a mean](bugs/pooled-queries.md) | 4.6% | 15%; 55% | 568 | 968 | 0.915 |
| Beyond an [inner bound](bugs/region-absent-from-log.md) | 0.84% | 37%; 45% | 850 | 2,595 | 0.939 |
| The same at the model's limit, which checks itself | 0.15% | 14%; 0% | 2,990 | 3,964 | 0.932 |
| Beyond an outer bound | 0.02% | 1%; 0% | 1,979 | 2,560 | 0.920 |
| Any of them with a second batch | 0.41% | 5%; 0% | 1,416 | 1,624 | 0.925 |

No query read the precise lists. Deferred shards make the scanned count differ from the planned one, by over 1.5 times for 1% of the queries.
So the prediction is right, and margins make the largest thousandth. Nearly all second batches repeated the scan of a deferred shard whose
limit of results had been too low.

## Changes

| Change | Rule |
| --- | --- |
| Outliers | Beyond 1,024 lists, the margin grows from 1.5 times at the inner bound to 4 at the outer one. At a limit of the model beyond 1,024, a query checks itself only in the outer half of that range. Queries like the sample have a median of 0.06 of the range |
| A limit for means | The corrected count stays within the model's limit, or 1,024. The fit knows that, so stored models have no limit |
| Group features | From 2,000 fit queries, the classifier of means also sees the scores of the nearest groups |
| The hardest strata | Their margin is one standard error, or two less a twentieth of the allowed misses if that is more. It was two |
| Deferred shards | They may return 8 times their share of the results instead of 4 |

Each row adds to the one above. All models are fitted to the same recorded curves, and serve 20,000 queries at k = 2,000.

| | Mean lists | 99% | 99.9% | Most | Check themselves | Second batch | Recall | Below 0.80 | Hardest 5%; 1% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 516.0 | 2,502 | 3,381 | 4,940 | 0.16% | 0.42% | 0.910 | 0.37% | 0.909; 0.912 |
| Outliers, which also applies to stored models | 514.0 | 2,476 | 3,165 | 4,940 | 0.04% | 0.41% | 0.910 | 0.37% | 0.909; 0.912 |
| A limit for means | 519.1 | 2,493 | 3,033 | 3,929 | 0.04% | 0.41% | 0.911 | 0.36% | 0.909; 0.911 |
| Group features | 507.2 | 2,485 | 3,033 | 3,929 | 0.04% | 0.42% | 0.909 | 0.39% | 0.909; 0.911 |
| The hardest strata | 503.7 | 2,362 | 2,841 | 3,657 | 0.04% | 0.43% | 0.909 | 0.39% | 0.907; 0.907 |
| **Deferred shards, and more margin for means** | 505.1 | 2,368 | 2,900 | 3,657 | 0.04% | 0.03% | 0.909 | 0.39% | 0.907; 0.907 |

The higher limit of deferred shards returns up to 10% more results, and up to 20% more on a ring of 20 shards, where it lowers the repeated
scans from 0.36% to 0.01%. Its CPU time was not measured. Six times the share would leave 0.05% to 0.09%.

Data that chose none of this, with 10,000 queries, before and after:

| | Mean lists | 99% | 99.9% | Recall | Below 0.80 | Hardest 5%; 1% |
| --- | --- | --- | --- | --- | --- | --- |
| `rec`, 4 copies, six shards | 151.1; 148.5 | 1,024; 979 | 1,288; 1,198 | 0.918; 0.917 | 0.40%; 0.42% | 0.911, 0.912; 0.909, 0.909 |
| `tower --norm-sigma 0.25`, 1M | 119.5; 118.4 | 278; 263 | 1,024; 442 | 0.907; 0.907 | 0; 0 | 0.912, 0.923; 0.909, 0.916 |
| The preset, 400,000 | 58.9; 58.2 | 233; 211 | 512; 265 | 0.908; 0.908 | 0.03%; 0.03% | 0.908, 0.911; 0.906, 0.908 |
| 400,000 items of `rec` under `l2` | 77.0; 76.7 | 147; 145 | 306; 286 | 0.909; 0.909 | 0.20%; 0.20% | 0.910, 0.917; 0.908, 0.917 |

Traffic unlike the log on the index of 10M rows, as recall and lists, for 50 to 600 queries:

| | Means of 2 | Of 4 | Of 16 | Negated | Centered | With noise | Items |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.900, 2,003 | 0.931, 3,068 | 0.939, 1,363 | 0.980, 1,110 | 0.949, 902 | 0.907, 853 | 0.946, 886 |
| After | 0.899, 1,951 | 0.928, 2,905 | 0.939, 1,361 | 0.980, 1,110 | 0.948, 793 | 0.907, 834 | 0.945, 752 |

Means of two are at the target within their standard error of 0.002, although the fit aims above it: their reference search is no exact one.
With the group features they first fell to 0.896. The fit now credits a mean that checks itself with at most 0.933 instead of its highest recall,
and has a further margin of 0.005.

Nodes of 0.5.0 ignore the group term. It is therefore centered on the means of two, which then get 0.908 there, while ordinary queries get 0.912
for 530 lists. Centered on means of all sizes, they got 0.871.

## Why the hard queries are hard

3,000 queries and their best 2,000 results, by predicted count:

| | Easiest fifth | Middle fifth | 95% to 99% | Hardest 1% |
| --- | --- | --- | --- | --- |
| Lists at k = 3,000 | 202 | 550 | 2,129 | 3,017 |
| Entries of a result | 5.5 | 5.7 | 6.1 | 6.7 |
| Results with one entry | 4.3% | 3.7% | 4.0% | 3.6% |
| Partitions of the results, as the exponential of their entropy | 4.4 | 9.9 | 26 | 30 |
| Mean cosine of a result | 0.52 | 0.49 | 0.45 | 0.43 |
| Cosine of the 10th nearest logged query | 0.81 | 0.75 | 0.65 | 0.64 |
| Recall that the codes cost | 0.006 | 0.010 | 0.019 | 0.023 |

Their rows are neither cold nor short of copies. They have several interests, in a combination that the log lacks, so no list was trained for them.

## What lost

| Option | Result |
| --- | --- |
| A training weight of the need to the power 1.5 or 2, instead of 1 | On `tower` 1M at k = 3,000, a mean need of 235 and 236 against 235, and a 99th percentile of 529 and 534 against 539. Hard queries differ from each other as much as from easy ones |
| Mixtures of two logged queries in place of the synthetic ones | 235 and 538 |
| The share of the scored shards as a feature | Recall rises with it from 0.895 to 0.916, and a replay gained 1.5%. The real fit gained nothing, 556.4 against 556.3 lists |
| The features of means, of groups, of the best 64 lists, distinct partitions or the query vector | 0% to 2% in a replay, and a higher 99th percentile |
| Each query's true need | 663 lists against 643, and a 99th percentile of 3,926 against 2,633. A better prediction finds more hard queries, which must then reach the target |
| Reordering the lists with boosted trees on 19 features | 1.7% to 1.9%, with exact distances |
| A flatter or steeper correction for means, or a factor of at most 2.5 | Single queries read 3.6% to 4.8% more than predicted instead of 2.6% |
| Five times the charge for the model's limit | The limit falls by 2% at k = 3,000 and not at all below. The hardest 1% set it |
| No margin for the hardest strata | A further 6% off the limit. They would miss the target in half of the builds |
| Skipping 2.5% of the groups' weight instead of 10% | The hardest twentieth gains 0.007 for 2% more lists and 0.9 more tasks, which cost about the CPU time that it saves. Other queries gain less |

## What stands in the way

The hardest 1% need 2,000 to 2,700 lists at k = 3,000, and get 0.907. At a fixed count, the mean would gain 0.010 to 0.013 of recall from exact
distances, 0.005 to 0.006 from skipping no shard, and 0.003 to 0.004 from scoring all groups. Each of these costs flash, tasks or routing in return.
The probe model and the order of the lists have about 2% left each.

Skipping more may save CPU time on [a ring of 20 shards](list-copies.md). With the model unchanged, 15% of the groups' weight instead of 10% gives 2.85 tasks
instead of 3.32, but lowers the recall by 0.003, and by 0.006 for the hardest twentieth. That would cost about 2% of the bytes and 5% of the limit. It was neither calibrated nor timed.

**Tests.** `ListPlannerTest`, `ShardTaskTest`, `PooledQueriesTest`, `RecallRequirementsTest`.
