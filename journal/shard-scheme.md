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

## Copies inside the lists, or overlap

With that scheme `rec` on 20 nodes had 0.7 times the goodput of release 0.2.0, and 92% of the 100M preset's queries
used one of 40 nodes. A limit of 12 copies left the latter a third of its flash unused; it is gone.

The benchmark now selects each query's real lists and simulates the nodes' queues: 0.2 ms for a query, 5.5 µs for
a list, 0.15 ms for each further task, Zipf(0.9), one node down, and 99.9% within 15 ms. It has one seed, and similar
designs differ by 10% in its goodput. "Lists" is the mean for k from 1,000 to 3,000, and each figure has its own calibration.

| `rec` on 20 nodes, `--copies` | Share of the lists on a node | Lists, one shard | Lists, sharded | One node | Tasks | Simulated goodput |
| --- | --- | --- | --- | --- | --- | --- |
| Release 0.2.0, overlap 2 | | | 197 | 46% | 3.3 | 5,500 |
| 8, one home | 20% | 121 | 143 | 48% | 2.9 | 4,800 |
| 3, one home | 53% | 160 | 168 | 75% | 1.4 | 6,700 |
| **4, [second homes](home-table.md#second-homes)** | 40% | about 141 | 153 | 58% | 2.2 | 10,700 |
| 2 | about 80% | about 225 | | | | |
| 8, on every node, at 4.9 times the budget | 100% | 121 | | 100% | 1 | 17,400 |

Sharding cost 19% more lists when a node held a fifth of them, which took back most of what the last four copies
gain. Below four, the lists grow faster than the fan-out falls. The last row bounds every design.

The preset needs no such compromise. At 100M, 49% of its lists are hot, and the result changes abruptly once a node
has room for them. These rows use the same lists and probe model:

| Bytes per vector on 40 nodes | One node | Nodes to choose from | Simulated goodput |
| --- | --- | --- | --- |
| 759 | 90.3% | 7.6 | 29,200 |
| 1,138 | 97.8% | 9.2 | 40,400 |
| 1,455 | 100.0% | 40 | 46,400 |

So the build lowers the copies until the hot lists fit. Their size is known only from the rows' demand, so the stage
`size-lists` clusters 2,048 rows of up to 1,024 partitions. Repeating `cluster` instead would cost `sift` 13% of its build.

With four copies, `sift` failed the calibration of exclusions. I blamed the mean of fewer copies and gave such lists 9% more
bits (5a67867), which failed too. The cause was [the merge](query-protocol.md#an-id-in-several-shards), and the bits are as before.

A different content for every node was not built. Ten shards on `rec` keep 2 to 7 points more queries on one node than six
do, and have a lower goodput. Repair and placement would also have to work on groups instead of shards.

## Zones

The nodes of each zone are spaced evenly on the ring, and a shard takes consecutive nodes. Two zones for each
shard are a rule and a third is a preference: with zones of 10, 1 and 1 nodes, the stricter rule would put the
whole index on each single node. Moves for load never lower the number of a shard's zones.

## The rules in detail

These are the rules of release 0.5.0. [Large queries now get more copies](list-copies.md).

The same space also pays for the copies of a vector inside the lists. The build lowers `--copies` from 8, at most
to 4, until each node has room for all hot lists. It does not if `--copies`, `--shards` or `--shard-overlap` is given.
Precise lists may also lower it to 4, and then take space from the overlap, so that fewer queries stay on one node.
A precise tier that does not fit beside 4 copies, as at 128 dimensions, gets only `controller.replicas` replicas, and then fewer copies.
If none fit the 1,150 bytes, or the index has attributes, they may exceed that limit while the version takes at most half of its drive quota. `build` then prints a warning. `--no-precise-lists` omits them.

| Copies | Shards | Replicas of each |
| --- | --- | --- |
| At least one for each node | One | Every node |
| About three or more | One for every three nodes; the remaining space becomes overlap | Three, or four where nodes are left over |
| Fewer | One for each node | `controller.replicas`, on a ring |

| Option of `build` and `reshard` | Default | Effect |
| --- | --- | --- |
| `--shard-overlap` | From the limits | The number of copies, divided by `controller.replicas`. Drive space, centroid memory and loading time grow with it. 1 turns overlap off |
| `--shards` | From the table | This many shards, with `controller.replicas` each |
| `--skipped-share` | Half of 1 minus the recall target, at most 0.05 | How much of a typical query's best groups its homes may lack; twice as much for an easy query and down to a quarter for a hard one. More keeps more queries on one node, and calibration makes up for it with more lists for every query |

The recall gate measures the version with its shards. If the promise cannot be kept, the build skips
fewer groups and calibrates again. It does not lower an explicit `--skipped-share`.

The build learns from `--queries` which groups of lists are needed together, and how to give every node
the same load. It uses up to 262,144 queries, fewer above 64 dimensions. Without `--queries` it uses the
nodes' smaller sample of live queries. Indexed vectors stand in for the queries that it lacks.

| Index, at 1,150 bytes per vector | Nodes | Queries on one node | Shards per query |
| --- | --- | --- | --- |
| `tower --norm-sigma 0.25`, 10M | 40 | 99.9% | 1.0 |
| `text`, 2M | 20 | 47% | 2.1 |
| `rec`, 2M | 20 | 38% | 2.8 |
| `tower`, 1M | 20 | 12% | 3.2 |

The first row is from a cluster, and the others from `shard_design_benchmark`, which routes unseen queries over a stored version
without reading a list. Where norms vary, few lists are hot and every node has them. Precise lists take 44% of a copy of `rec`,
so `--no-precise-lists` keeps more of its queries on one node.
