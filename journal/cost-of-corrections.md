# What the corrections of 0.4.0 cost the query path

Commits 2627e21 and 00ef326 ran alternately on a 32-core AMD EPYC virtual machine. Each served 1 million generated vectors
(`ip`, `--k-range 1000:3000 --max-excluded-ids 1000`) on 4 nodes, with unlimited drives, no list cache and no filter.
A run was 10 s of `bench --rate 1000` and 10 s of `bench --saturate`.

| Run | Commit | Wait for the host's CPUs, s | Mean ms | Refused | MB per answer | CPU ms per answer | Saturated queries/s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 2627e21 | 0.1 | 1.55 | 0 | 0.462 | 0.80 | 2,369 |
| 1 | 00ef326 | 22 | 2.98 | 42 | 0.470 | 1.08 | 1,286 |
| 2 | 2627e21 | 56 | 7.36 | 1,528 | 0.751 | 1.78 | 1,292 |
| 2 | 00ef326 | 32 | 2.37 | 47 | 0.469 | 1.05 | 1,371 |
| 3 | 2627e21 | 57 | 4.27 | 532 | 0.527 | 1.24 | 1,138 |
| 3 | 00ef326 | 65 | 6.08 | 907 | 0.624 | 1.53 | 1,131 |

The host was busy in all runs but the first, so the times show neither a cost nor its absence. Refused queries inflate
the costs per answer; the runs with few of them differ by 1.5% in bytes. Recall was 0.910 to 0.911 throughout. The one
build of each took 366 and 357 CPU seconds. [The filters' entry](bugs/filter-excludes-near-values.md) has their cost.

## On a quiet host

The same method with 2627e21 and f71d665, k from 1,000 to 3,000, and the drives in memory. No run waited over 0.2 s for the host.

| Run | Commit | Mean ms | Refused | MB per answer | CPU ms per answer | Saturated queries/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 2627e21 | 1.20 | 0 | 0.470 | 0.86 | 9,291 |
| 1 | f71d665 | 1.24 | 0 | 0.498 | 0.91 | 8,658 |
| 2 | 2627e21 | 1.30 | 3 | 0.470 | 0.92 | 8,668 |
| 2 | f71d665 | 1.34 | 0 | 0.498 | 0.96 | 8,615 |
| 3 | 2627e21 | 1.20 | 1 | 0.470 | 0.86 | 9,284 |
| 3 | f71d665 | 1.21 | 0 | 0.498 | 0.89 | 8,653 |

Four later comparisons list their three runs in order. Each run at 1,000 queries/s had 9,967 requests.

| Commit | Refused | MB per answer | Saturated queries/s | Saturated p99.9, ms |
| --- | --- | --- | --- | --- |
| 2627e21 | 9, 12, 5 | 0.470 | 10,129, 8,556, 10,238 | 8.6, 9.3, 8.6 |
| eae6bd3 | 24, 24, 24 | 0.527 | 8,774, 8,774, 8,799 | 24.6, 25.1, 24.2 |
| 2627e21 | 8, 8, 12 | 0.471 | 10,370, 10,451, 10,437 | 9.2, 8.4, 8.9 |
| 49e167b | 0, 0, 0 | 0.517 | 9,074, 8,656, 9,669 | 12.6, 13.2, 10.4 |
| 2627e21 | 6, 8, 5 | 0.470 | 10,965, 9,243, 10,192 | 7.9, 9.8, 8.5 |
| a837261 | 0, 0, 0 | 0.517 | 9,063, 9,064, 9,253 | 12.6, 12.3, 11.3 |
| 2627e21 | 0, 0, 2 | 0.48 | 10,026, 10,640, 10,200 | 7.8, 8.6, 8.0 |
| 7bd3c7d | 0, 0, 0 | 0.52 | 9,466, 9,240, 9,461 | 10.6, 11.1, 10.6 |

The tail of eae6bd3 came from error estimates that a15ce69 removed. The corrections cost 10% in bytes, and 13% of the median saturated rate at 49e167b and 11% at a837261.
The last comparison, with other generated queries, gave 8% and 7%.

## Bytes per query

Each cell is MB per query at 2627e21 / now, from one build of each with `--k-range 1000:3000 --max-excluded-ids 1000`. The first three rows are
`benchmarks.check_recall` with 2,000 queries at 30c72fa. The others are `benchmarks.check_filters` with 200 queries and k from 1,000 to 3,000, at a66d35d.

| Request | All of `rec` | All of `text` | 10M preset |
| --- | --- | --- | --- |
| k = 1,000 | 0.66 / 0.72 | 0.46 / 0.50 | 0.28 / 0.29 |
| k = 3,000 | 1.30 / 1.37 | 0.85 / 0.94 | 0.63 / 0.66 |
| k = 1,000 without the previous answer | 2.78 / 3.91 | 1.99 / 1.94 | 1.24 / 1.83 |
| With attributes, no filter | 1.13 / 1.31 | 0.77 / 0.87 | 0.49 / 0.55 |
| 50% by an independent price | 1.97 / 2.19 | 1.27 / 1.32 | 0.98 / 1.08 |
| 10% | 5.04 / 4.08 | 1.88 / 1.70 | 7.31 / 7.25 |
| 1% | 2.31 / 1.93 | 1.29 / 1.08 | 3.74 / 3.31 |
| A country with 10% | 3.68 / 3.42 | 1.84 / 2.35 | 7.21 / 6.85 |
| 50% by topic | 5.83 / 6.09 | 8.04 / 9.61 | 7.75 / 7.25 |
| 10% by topic | 6.28 / 6.52 | 6.67 / 7.67 | 17.72 / 15.35 |

The unfiltered increase combines [the target for hard queries](bugs/hard-queries-below-target.md) with [the bounds of the sample and finer codes](bugs/region-absent-from-log.md).
The lowest mean recall of any filter was 0.906, and the largest share below 0.80 was 3%.

Before any correction, 500 negated queries at k = 1,000 had a recall of 0.931, 0.890 and 0.907, and read 56, 36 and 2 MB.
The last is [the case that once stayed at 0.877](training-reach.md#traffic-unlike-the-log).

## Overload and batch jobs

[The manual](../docs/benchmarks.md#overload-and-batch-jobs) has the method. Cells list the three runs in order.

| | 2627e21 | bf724a5 |
| --- | --- | --- |
| Closed loop, queries/s | 7,422, 9,546, 7,320 | 6,586, 6,484, 11,472 |
| 4x: answers/s | 7,387, 7,520, 7,382 | 7,198, 7,320, 9,031 |
| Recovery, s | 0, 0.05, 0.2 | 0.1, 0.2, 0 |
| 2x through gRPC: answers/s | 8,430, 7,590, 7,525 | 7,836, 7,265, 6,383 |
| Recovery, s | 0, 0.2, 0.05 | 0.05, 0.05, 2.0 |
| Missed beside a batch job on the same index, % | 0, 0.027, 0.027 | 0.143, 0.066, 0.212 |
| On another | 0, 0, 0 | 0.246, 0.153, 0.597 |

The machine's speed varied, most within the last run of bf724a5, whose closed loop fell from 11,472 to 6,672 before the slow recovery.
Overload is still refused at a mean of about 4 ms, but **interactive queries beside a batch job missed the service level in five
measurements of six**; on 20 nodes, c993c23 had missed at most 0.001%. Two corrections contribute:

- [Queries beyond the sample's outer bounds](bugs/region-absent-from-log.md). Without a batch job, 20 of 21,000 queries missed 20 ms, and
  none at 2627e21. On an idle cluster those 20 read 512 to 4,352 lists in 15 to 86 ms, against 129 to 439 lists in 2 to 7 ms.
- [Batch queries that use an idle thread](bugs/refusals-below-saturation.md). The job raised the interactive mean from 1.5 to 2.6 ms,
  against 1.4 to 1.8 ms at 2627e21.
