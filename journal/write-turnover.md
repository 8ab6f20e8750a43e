# Queries beside sustained writes

The goal was the service level at 75% of the goodput while 10,000 upserts/s replace all of 10 million `tower` rows. **It is missed.**
Compaction falls behind, and the rows that wait for it multiply the CPU time of a query. [Benchmarks](../docs/benchmarks.md#writes)
has the figures and the method.

[compaction-copies.md](compaction-copies.md) has the later changes to compaction.

## What happened

| Seconds | Rows in RAM, relative to the index | Mean latency | Event |
| --- | --- | --- | --- |
| 0 to 100 | 0 to 10% | 3.3 to 5.9 ms | |
| 100 to 390 | 10% to 39% | 11 to 14 ms | The first compaction, of about a million upserts. The node is overloaded |
| 390 to 500 | 29% to 40% | 14 ms | The second one starts, with 2.9 million |
| 500 to 1,000 | 40% to 85% | 15 to 17 ms | After a restart of the cluster. 419,300 upserts were refused at the RAM budget |

The second compaction had not ended after 15 minutes, which included two restarts. Its stages were not recorded, so it is unknown
whether it trained new lists. The audit recalibrated the index during the goodput search, which may have lowered that goodput.

## The limit of compaction

| Stage of the first compaction | Seconds | CPU s |
| --- | --- | --- |
| `read-entries`, which routes the logged queries | 42 | 428 |
| `assign`, which chooses the lists of the upserted rows | 118 | 1,269 |
| `store-rows`, `pack` and `verify` | 64 | 678 |
| All stages | 286 | 2,536 |
| The build, on 32 cores | 523 | 14,347 |

A compaction that takes T seconds at r upserts/s leaves rT rows for the next, so a node holds between rT and 2rT. Staying below 20% at
10,000/s needs T of 100 s, and so 25 fully used cores. The 13 of this run sustain about 3,500/s at that share. Both figures are computed from the table.

`assign` took 1.2 ms for each upserted row, including some fixed work, against about 0.25 ms at 400,000 rows. The logged queries and the lists of each
query both grow with the index. At that cost, 10,000 upserts/s occupy 12 cores before any other stage, so a late compaction cannot catch up.
The goal of a tenth of a build is missed too: it cost 18%, and 9% without `assign`.

## The limit of a query

One node of one thread had 10 million rows, at 250 to 270 lists for each query. These are single runs on a busy machine.

| Rows replaced | 0 | 10% | 30% | 50% | 75% |
| --- | --- | --- | --- | --- | --- |
| CPU ms | 2.3 to 3.3 | 2.9 | 5.2 | 6.5 | 10.7 |

At 30%, the search of the written rows is about a third of the profile, and the lookups of hidden ids 6%. In `written_rows_benchmark`, 600 results
among 3 million rows take 1.2 ms and 1,067 cells. That is about 7 MB of centroids and codes, or four times the query's lists, at 6 GB/s. The profile shows
mostly stalls on prefetches and loads, so a gain must come from fewer bytes. Cells are not trained on queries and have no copies, which is why they need so many.

## Attempts

| Change | Result | Kept |
| --- | --- | --- |
| Within 20 ms of its deadline, a search of written rows stays on the serving thread | With 65% replaced and 230 queries/s offered to one core, a median of 87 answers/s (76 to 124) instead of 72 (43 to 113), in 12 alternating trials | Yes |
| Prefetch the pages of cells while ranking them | 1,195 instead of 1,215 µs, the medians of six alternating runs | No |
| Score the candidates of a bounded exact search directly (76531060) | 0.8 to 0.9 instead of 0.6 to 0.8 ns for each pair, and no change in a compaction's tasks | No |

Before the first change, the serving thread started further queries while a helper thread searched on the same core, and many of them then timed out
with most of their work done. The turnover has not been repeated with it.

These single runs of `compaction_benchmark` replace 10% of 1.5 million `tower` rows, whose build reads 212 lists at a recall of 0.909.

| Choice of lists | `read-entries` and `assign`, CPU µs per vector | Lists | Recall | Upserted rows | With 30% replaced |
| --- | --- | --- | --- | --- | --- |
| Before | 8.7 and 27.6 | 221 | 0.908 | 0.914 | 135 µs in all, and 243 lists |
| **Huge pages, gradual prefetches, one batch of rows and a smaller buffer** | 8.6 and 24.0 | 221 | 0.908 | 0.914 | |
| A row uses at most 96 of its queries, instead of 256 | 8.7 and 24.0 | 224 | 0.908 | 0.915 | Trains new lists: 756 µs |
| At most 48 | 8.9 and 19.3 | 234 | 0.911 | 0.907 | |
| 24 of them choose the candidate lists, and all choose among those | 8.7 and 32.0 | 222 | 0.908 | 0.912 | |
| Half of the logged queries, and half of the rows that estimate their ranges | 5.6 and 15.9 | 236 | 0.914 | 0.908 | Trains new lists: 713 µs |

Only the second row was kept, which changes no list. Each sample that saves time costs reads, and a late compaction then exceeds the limit of 1.25 times
the reads and costs a whole build. The second compaction of the turnover replaced 29%, so it probably did that.

Not tried: postponing new training while compaction is behind, keeping the routed queries for the next compaction, and skipping the empty third of each cell.

## An index without writes

It has no delta, so a query only tests a null pointer in a few functions. In a profile of 53,829 samples at 390 queries/s on one thread, the functions that
exist for writes had 9. The coordinator, the plan and the merge, which contain those tests, had under 1% in total.
