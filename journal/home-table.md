# A small table of homes, and the design of the shards

## Problem

The home of a query was the shard that covered most of its 48 best groups ([shard-overlap.md](shard-overlap.md)).

- A client needed the router for that: 256 MiB at 3.6 billion vectors, where it silently stopped routing.
- A query had one home on two nodes. With one down, a hedge had nowhere to go.
- Without a query log, the design had no queries to balance, and the busiest home got twice the mean.

## Design

The sample of queries is clustered into cells of eight. The build alternates between filling the shards with
what their cells need and giving each cell its best shard, less a penalty that balances the load. Nodes and
clients both take the homes from the cell, so no query is misrouted. The partition graph's edges and METIS are gone.

A cell gets further homes while the groups that *all* of its homes hold lack at most 0.5% more than the best
one. A query then uses only those groups, so every home computes the same answer. If they do not suffice for
one query, it asks further shards; see [Second homes](#second-homes).

All figures are from `shard_design_benchmark`, which routes 10,000 unseen queries by the real query plan.
"One node" is the share that the node chosen by the client answers alone. A *synthetic* router takes
base vectors as its group centroids, 22 to a partition, and so stands for an index 1,800 times as large.

## The table costs no accuracy

We expected it to, as a first simulation had shown (92% against 95%). On `rec` with 20 shards:

| Home from | Bytes per vector | One node | Shards per query | Lookup |
| --- | --- | --- | --- | --- |
| The router, shards from the graph cut | 1,082 | 46.0% | 2.33 | 5 µs |
| The table | 1,149 | 46.5% | 2.43 | 3 µs |

Forwarding a query to *any* shard that covers it, where its home does not, helped only 0.2% to 3% more, and was removed.

With 6 shards, space is the limit, and nothing else mattered. The seed alone moves the share from 44.1% to 45.9%.

| Variant | One node |
| --- | --- |
| 10 / 30 rounds | 44.2% / 45.3% |
| 3 / 24 / 64 queries per cell | 45.8% / 46.9% / 45.1% |
| More weight on the queries that are nearly covered, four forms | 44.1% to 45.4% |
| Weight 0 / 0.3 for the demand of second homes, instead of 0.05 | 44.6% / 41.5% |

## How many homes

Synthetic router for 100M generated vectors, 13 shards on 40 nodes, 11 copies:

| Most homes | Allowed loss | One node | Nodes to choose from | Busiest node with one down |
| --- | --- | --- | --- | --- |
| 3 | 0.5% | 99.0% | 7.3 | 1.03 |
| **8** | **0.5%** | 98.8% | 10.9 | 1.03 |
| 8 | 1.5% | 97.2% | 13.4 | 1.03 |

With 5 copies, few cells have a second home: 90%, 3.7 nodes and 1.57.

## When the index is much larger than the sample

A sampled query then stands for its neighborhood, and needs up to 512 groups. Groups that no query reached
still landed in arbitrary shards, so that on `sift` whole partitions beat groups. Each group therefore inherits
demand from its partition. Synthetic routers of 600,000 groups, 13 shards:

| One node | Generated, 40,000 logged queries, 4.4 copies | `sift`, 26,000 base vectors and no log, 5.7 copies |
| --- | --- | --- |
| Whole partitions | 79.5% | 42.4% |
| Groups | 94.9% | 36.3% |
| **Groups with inherited demand** | 95.1% | 47.4% |
| The same with 3 queries per group instead of 8 | 93.7% | 41.8% |
| The same with 5 rounds instead of 10 | 95.1% | 48.0% |

With 3 million groups and 200,000 logged queries, the generated data has 98.1% with groups and 91.2% with whole
partitions. The build cannot search the groups once the router exceeds 512 MiB. I expected to need many tasks for
that search, but the whole loss is the cold lists that a partition drags along. With the real 100M preset at 1,138 bytes per vector:

| Units | One of 40 nodes |
| --- | --- |
| Groups | 97.8% |
| Whole partitions | 84.3% |
| **The hot lists of a partition, and its cold ones** | 97.7% |

That does nothing for `sift`, whose lists are all hot.

Sorting the proposals as packed integers halved the time of those designs, and six rounds save up to a quarter more.

With 5 million `sift` vectors as partitions, as many as 200 billion vectors have, and no log, the design takes 50 to
81 s on one thread and 3.5 GiB, with a router of 2.2 GB. The table has 0.8 MB, and the busiest of 40 nodes 1.10 times the mean load.

## Second homes

On real indexes, 92% to 99% of the queries had one home. Its three replicas then had to absorb a failure or the most
popular query, which is 6% of the requests and may cost five times the mean. A query also narrowed to its best home
if the shared groups did not suffice, so a hard one never had a choice. The shared groups are now always one task, which
any home can do, and the best home's further groups are another.

`shard_design_benchmark` with the probe model of one shard; [shard-scheme.md](shard-scheme.md) describes its simulation.
Cells are the share on one node, and the goodput.

| Homes | `rec` with 3 copies, 20 nodes | 10M preset, 40 nodes |
| --- | --- | --- |
| One, and further ones that cost nothing | 76%, 6,500 | 80%, 23,500 |
| At least two, whose demand counts equally | 68%, 9,600 | |
| At least two, the second with weight 0.3 | 67%, 10,000 | 71%, 47,100 |
| At least three | 51%, 5,900 | 57%, 40,300 |

On a grid with overlap 2, where one home answers over 97% of the queries, the groups that two homes share sufficed for 47%.
A cell therefore gets its second home only if the load that becomes movable outweighs the queries that then need
a second task. Hard queries usually get one: they are heavy, and need several tasks anyway.

| Value of movable load | 0.25 | 0.5 | 1 |
| --- | --- | --- | --- |
| `rec` with 4 copies | 60%, 8,700 | 58%, 9,200 | 56%, 10,300 |
| `sift`, 6.2 copies of the index | 52%, 10,900 | 47%, 10,500 | 46%, 10,300 |

The shipped value is 0.75. Further homes look free to a cell's eight queries and are not: on the 100M preset, limits of
2, 3, 4 and 16 homes gave 98.6%, 97.6%, 96.8% and 95.1% on one node. The limit is three, unless the groups that all
shards hold serve nearly all queries.

## Balance

Equal numbers of queries gave the busiest node 1.2 to 1.4 times the mean work, because hard queries cluster. The
probe model is fitted after the design, so the design estimates the cost from the range of the 48 best scores.
Its logarithm correlates 0.88 to 0.92 with the fitted difficulty on `rec`, `sift` and `text`. The range relative to
the score is better on the last two (0.96 to 0.98), but had 0.77 and no gain on `rec`.

| Busiest of 20 nodes, for two or three seeds | `rec` | `sift` |
| --- | --- | --- |
| Queries, penalties up to 0.2 | 1.25 to 1.37 | 1.18 (one seed) |
| Estimated cost | 1.15 to 1.30 | 1.13 to 1.47 |
| Also penalties up to 1 | 1.27 to 1.29 | 1.13 to 1.22 |
| Also the work that a shard does for other homes | 1.24 to 1.30 | 1.08 to 1.09 |

The shipped limit is 0.5. `rec` remains unbalanced: a second pass with the fitted model is the next thing to try.

## Skipping in the queries that need several shards

`rec`, 6 shards; 60% of the queries stay on one node in both rows with shards.

| Share that the others may skip | Lists at k = 1,000 | At 3,000 | Shards per query |
| --- | --- | --- | --- |
| 5%, as the home | 148 | 319 | 2.03 |
| 1.5% | 143 | 263 | 2.29 |
| One shard in all | 138 | 238 | 1 |

They now skip a third of what the home may. With 4 copies and second homes, the optimum is flat:

| Share for the homes, and for the others | 0, 0 | **5%, 1.7%** | 5%, 3.5% | 5%, 6% | 8%, 3.5% |
| --- | --- | --- | --- | --- | --- |
| Lists | 148 | 153 | 155 | 157 | 151 |
| Tasks | 4.29 | 2.24 | 2.07 | 1.95 | 2.10 |
| Simulated CPU ms | 1.51 | 1.23 | 1.21 | 1.20 | 1.20 |

## Predicting the loss of a skipped group

The fixed weights by rank are far from the truth: on `rec`, the best two groups have 63% of the rank-weighted lists of the
easiest quarter of the queries, and 18% of the hardest. Better weights still gain almost nothing. The table is an offline
replay of 3,000 queries at k = 2,000. Cells are the mean and the 99th percentile of the share of the answer that a query
loses, when the same 83% to 89% of the queries stay at home.

| Weight of a group | `rec` | 10M preset | `sift` |
| --- | --- | --- | --- |
| **By rank, scaled by the query's difficulty** | 0.0045, 0.057 | 0.0031, 0.049 | 0.0054, 0.046 |
| A softmax of the scores | 0.0045, 0.056 | 0.0025, 0.046 | 0.0055, 0.047 |
| The same, fitted to the lists that the home selects | 0.0042, 0.052 | 0.0025, 0.038 | 0.0053, 0.046 |
| Its true selected lists, which the home cannot know | 0.0038, 0.039 | 0.0017, 0.027 | 0.0047, 0.035 |
