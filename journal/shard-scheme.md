# Shards, replicas and overlap at equal flash

## Problem

With one shard for each node on a ring of two replicas, a failure left two shards with one replica, and a
stall of that one missed deadlines at any load. The default overlap also ignored the flash budget: `rec` took
2,563 bytes per vector instead of 1,150.

## Options

A ring node holds two shards but answers from only one, so half of its space is of no use to a query. With
one shard on each node, the same flash pays for a third replica.

`shard_design_benchmark` on 20 nodes; see [home-table.md](home-table.md) for its method. "Busiest" is the
highest estimated load of a node, against the mean, with the worst choice of one failed node.

| Shards × replicas | 10M generated, 12 copies: one node | Busiest | `rec`, 5 copies: one node | Shards per query | Busiest |
| --- | --- | --- | --- | --- | --- |
| 20 × 2, ring | 81% | 1.13 | 55% | 3.5 | 1.35 |
| 10 × 2 | 96% | 1.39 | 66% | 2.0 | 2.38 |
| **6 × 3 or 4** | 96% | 1.11 | 52% | 2.4 | 1.78 |
| 5 × 4 | 95% | 1.11 | 51% | 2.4 | 1.53 |
| 4 × 5 | 93% | 1.10 | 40% | 2.4 | 1.46 |

The generated index had no probe model, so all of its queries count as typical.

A throwaway queueing simulation replayed the plans of an earlier design and earlier lists, at 4.2 copies: 1 ms for
a query and 0.2 ms for each further shard, Zipf(0.9), hedges, no network delay, and one seed. In its stalls, four
nodes stop for 5-15 ms every 25 ms. Queries/s at which 0.1% miss 20 ms:

| Shards × replicas | `rec` | One down | And stalls | `sift` | One down | And stalls |
| --- | --- | --- | --- | --- | --- | --- |
| 20 × 2, ring | 5,500 | 5,600 | 3,000 | 6,700 | 5,900 | 1,600 |
| 10 × 2 | 5,300 | 5,000 | 1,700 | 4,800 | 3,600 | 900 |
| **6 × 3 or 4** | 7,300 | 7,200 | 4,100 | 6,700 | 6,100 | 4,100 |
| 5 × 4 | 8,400 | 7,300 | 3,400 | 7,300 | 7,000 | 3,800 |

- Mirrored pairs keep the most queries on one node and are the worst after a failure.
- Four replicas are as good as three here, because a popular query has more nodes. Three are the default
  because they fit from three copies on, and each query on a second node costs a round trip on a real network.
- A failed node's load leaves its shard only through the queries with several homes. With few copies there
  are few of those, and its two partners take half more each. The ring spreads that better.
- Replicating the most needed groups on many nodes is no separate option: shards take the groups with the
  most demand for their size, which puts those into many shards, and their queries get several homes.

## Zones

The nodes of each zone are spaced evenly on the ring, and a shard takes consecutive nodes. Two zones for each
shard are a rule and a third is a preference: with zones of 10, 1 and 1 nodes, the stricter rule would put the
whole index on each single node. Moves for load never lower the number of a shard's zones.
