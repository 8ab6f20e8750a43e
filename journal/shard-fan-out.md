# Nodes per query on trained embeddings

**Problem.** On `rec` with 20 nodes a query used 2.3 nodes in release 0.3.0, and 3.3 to 3.5 with the new training. Each further node
cost about 0.6 ms of CPU, against 0.8 ms for a whole query on one node.

All figures are from `shard_design_benchmark` on unseen queries, with `--k-range 1000:3000 --max-excluded-ids 1000` and 20 nodes, from one
build of each dataset. A *task* is one shard's part of a query. The simulated goodput varies by 10% between similar designs.

## Causes

1. **Precise lists take the overlap.** A copy of `rec` has 143 bytes of codes and 111 of precise lists for each vector. Three or four replicas of
   those leave a node 27% of the codes, where it had 40%.
2. **A query that its homes did not suffice for asked nearly every shard.** It had to cover all but 1.7% of the weight of all its candidate groups.
3. **Calibration undid the skipping.** Its pilot took the loss of skipped shards for one of routing, and scored more groups until the loss
   was gone. A query that scores all groups skips nothing, and a reshard of `rec` reached that point.

## What a skipped shard loses

The same lists and probe model, with other limits. *Low* is the share of queries with a recall below 0.80 at k = 1,000.

| Homes may lack; all shards may lack | `rec`: tasks, recall, low | `text` | `tower` 1M |
| --- | --- | --- | --- |
| 0; 0 | 6.60, 0.922, 0.5% | | |
| 5%; 1.7% (before) | 3.73, 0.921, 0.5% | 3.58, 0.911, 0.15% | 4.87, 0.907, 0.65% |
| 5%; 5% | 3.24, 0.921, 0.4% | 3.21, 0.910, 0.15% | 4.06, 0.907, 0.7% |
| **5%; 10%** | 2.82, 0.920, 0.55% | | 3.42, 0.905, 0.8% |
| 10%; 10% | 2.54, 0.920, 0.65% | 2.64, 0.908, 0.2% | 3.18, 0.903, 1.0% |
| 20%; 20% | 1.94, 0.908, 2.6% | | |

The first limit was left alone, because the hard queries pay for it and the tail rule then raises every query's lists.

## Result

Each row is a reshard of the same lists with its own calibration. Raising the second limit alone made things worse, through the third cause.

| | `rec`: tasks, lists, MB of routing | `text` | `tower` 1M |
| --- | --- | --- | --- |
| Before | 6.24, 154, 1.52 | 3.81, 120, 1.14 | 4.75, 159, 0.38 |
| The limit of 10% alone | 6.21, 155, 1.51 | 3.78, 119, 1.25 | 4.49, 159, 0.51 |
| **And a pilot that skips nothing** | 2.80, 190, 0.52 | 2.11, 121, 0.45 | 3.22, 165, 0.32 |

The pilot's change was not measured alone. The lists of `rec` rose by a quarter on unseen queries, and by 12% to 23% in the gate; at
5.5 µs for a list that is a tenth of what the tasks save. The simulated goodput is 7,500, 8,000 and 5,700, against 6,600, 6,700 and 6,000.
That simulation charges only 0.15 ms for a task, and its bound is the few replicas of a popular query. With the whole index on every node `rec` has 14,300.

## Other designs

`rec`, with the earlier limits.

| Design | Bytes per vector | On one node | Tasks | Goodput |
| --- | --- | --- | --- | --- |
| **6 shards** | 1,150 | 40% | 3.73 | 6,400 |
| 8 shards, with two or three replicas | 1,150 | 48% | 3.14 | 8,400 |
| 10 shards, with two | 1,150 | 54% | 2.84 | 7,700 |
| 20 shards on a ring | 1,150 | 39% | 5.43 | 7,000 |
| 6 shards | 1,500 | 60% | 2.30 | 8,500 |
| 6 shards | 2,030 | 80% | 1.39 | 11,200 |
| The same from whole partitions, as above 7 billion vectors | 2,030 | 68% | 1.81 | 9,400 |

Two replicas were not adopted: [they lose most with one node down and stalls](shard-scheme.md). Shards of their own for the precise lists, with two
replicas, would by arithmetic give a node 32% of the codes. They were not built, because a query calls every shard for written rows.
Plain `tower` 10M on 40 nodes has 4.3 tasks, and 2.8 with the new limit, at 2,070 bytes per vector. With varying norms every node has the hot lists; see
[tower-fleet.md](tower-fleet.md).

**Not reached:** 75% of twenty times one node's goodput. The cost of a further node was not lowered.

## Twenty nodes against 0.4.0

One search had given `rec` a goodput of 3,732 on 20 nodes, against 8,500 for a release before 0.3.0 on another VM. That looked like a
regression, and the suspects were the precise lists, the shards' contents and the dispatcher. **Against 0.4.0 there is none.** Its index
reads as many lists, 153 against 154 for 5,938 requests, and involves 2.6 nodes against 2.2.

The table is from one idle Zen 3 VM, with memory-backed reference nodes and the code of 2e71ad9e. Each cell is one trial of 10 s, and a
column has one seed, so all rows have the same popular queries. The VM's speed varied by 1.3x, which hides smaller differences in the closed loop.

| | Closed loop | Missed at 3,900 | 4,480 | 5,180 | 5,810 |
| --- | --- | --- | --- | --- | --- |
| 0.4.0 | 9,084, 9,163 | 0.154% | 0.138% | 0.745% | 0.513% |
| **Default** | 8,659, 8,160, 10,100, 10,693 | 0.061% | 0.025% | 0.023% | 0.010% |
| No hedge while the node answers pings | 9,710, 11,388 | 0.064% | 0.022% | 0.023% | 0.021% |
| No hedge before a node is silent | 10,466 | 0.051% | | 0.021% | |
| A node counts as slow from 4 times the mean latency, not 1.25 | 10,196, 10,676 | 0.054% | 0.025% | 0.027% | 0.038% |
| `--copies 6`: 1.13 MB, 2.24 nodes | 9,049 | 0.008% | | 0.010% | |
| `--copies 3`: 1.44 MB, 1.89 nodes | 9,145 | 0.005% | | 0.265% | |
| `--no-precise-lists`: 1.24 MB, 1.70 nodes | 10,549 | 0.003% | | 0.087% | |

The default has 4 copies and reads 1.25 MB. With 2 it read 2.04 MB on 1.45 nodes. No variant was clearly better, and none was adopted.

**What misses.** Nearly all misses of the default are requests for a few queries that never finish in time. Of the 10,000 queries, 20 are
[outliers](plan-scan-estimate.md) that rank the lists of every shard and scan 1,024 of them. Those take a median of 7 ms and succeed. Three need a
second batch, to 2,048 or 9,216 lists. They are 0.03% of the requests on average, but fail a short trial in which one of them is popular, at any
rate. That may be what ended the earlier search, which was not traced. Each build has its own such queries, so the column of 3,900 compares luck rather than designs.

**What bounds the rate.** A throwaway simulation replayed 10,125 traced plans, with earliest-deadline queues and the dispatcher's cost function.
Its saturation rate is 8,450.

| Simulated | Missed at 5,000 | At 6,500 |
| --- | --- | --- |
| The dispatcher | 0.119% | 0.72% |
| A random replica | 0.608% | 4.13% |
| The replica with the least work, known exactly | 0.066% | 0.48% |
| Scans of over 256 lists divided among replicas | 0.140% | 0.98% |
| Without the outliers | 0.117% | 0.89% |

So perfect dispatching would gain under 10%, and dividing scans nothing. The most popular query has 6% of the requests, and one query in a hundred
reads over 1,000 lists. Such a second adds a third to the work, on the three or four replicas of a few shards. [Cache replicas](hot-spots.md) exist for that
case, but these measurements turn the cache off.

Precise lists are divided unevenly, from 0 to 6,662 of a shard's 14,400 lists. Every shard still has at least 7,700 others, and the nodes' CPU
use at 5,810 queries/s is 0.50 to 0.61 cores, so no space was reserved for them.
