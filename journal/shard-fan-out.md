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
