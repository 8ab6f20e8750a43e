# Overlapping shards and the home of a query

Since 0.3.0, homes come from a [small table](home-table.md), and [shard-scheme.md](shard-scheme.md) has the default sizes.

## Problem

On 40 VMs with a round trip of 2.4 ms the goodput was 0: a query took three round trips and about 25
messages, and even an idle cluster had a mean of 15 ms ([query-protocol.md](query-protocol.md)).

A stand-in server with 1.3 ms of CPU per query gave the floor of each message pattern on those VMs, at
15,600 queries/s:

| Pattern | Mean ms | Over 20 ms |
| --- | --- | --- |
| Client, one node, client | 5.0 | 0.2% to 0.6% |
| One round to 1 / 2 peers on 30% of the queries | 6.4 / 7.8 | 0.8% / 3.5% |
| One round to 1 / 2 peers on all | 9.0 / 13 | 3.7% / 13% |
| Two rounds to 1 / 2 peers on 30% | 8.1 / 9.4 | 4% / 8.5% |
| Two rounds to 1 peer on all | 19 | |

So a cheaper protocol between shards, such as a distance threshold from the home shard, could not reach
the service level. Nearly every query has to stay on one node. That also pays on a fast network, where
each message costs CPU at both ends.

## Design

Each shard keeps its part of a disjoint cut and adds copies of what its own queries need from elsewhere. A
query's home is the shard that covers most of its 48 best groups, less a penalty that balances the load.
The build alternates between choosing homes and filling shards, six times. The answer stays a function
of the request and the version, because the home is one.

## Options, in simulation

3.5M generated vectors stood for the list centroids of a 100M index, in 2,500 partitions and 40 shards.
Coverage is the rank-weighted share of a query's 157 best lists that its home holds; 20,000 unseen queries.

| Option | Overlap | Coverage of 0.8 or more | Busiest home |
| --- | --- | --- | --- |
| Disjoint cut by bytes, as shipped before | 1 | 78% | 4.72 |
| Disjoint cut by load | 1 | 59% | 1.47 |
| Home from 1,024 / 4,096 k-means cells of the queries | 3 | 91% / 92% | 1.07 / 1.11 |
| Home from the 24 best partitions, with penalties | 3 | 87% | 1.09 |
| Home from the true coverage, no penalties | 3 | 97% | 3.40 |
| Home from the true coverage, with penalties | 2 / 3 / 4 | 91% / 95% / 97% | 1.1 |
| The same, trained more on poorly covered queries | 3 | 95% | 1.1 |

- **The old cut was badly balanced.** Under inner product, queries concentrate on few partitions. Nobody
  had seen it, because the network saturated first.
- **A small table for the client was the first plan, and picks poor homes.** Its worst percent of queries
  had a coverage of 0.2 or less. The client therefore holds the router, 4 MB for 100M vectors.
- **Ties need a pseudorandom term.** Without it the penalties move whole regions, and the busiest home had
  2.04 times the mean.

## Groups instead of partitions

The first version (a39e36d) copied whole partitions, since the loader needed no change. But most groups
of a partition hold short vectors that no query reads. On real routers, with 40 shards:

| Share of queries with a coverage above 0.9 | Partitions × 3 | Groups × 3 | Partitions × 6 | Groups × 6 |
| --- | --- | --- | --- | --- |
| 10M generated vectors | 60% | 80% | 82% | 97% |
| `text` | 55% | 57% | 83% | 85% |

Groups are worth a doubling of the overlap under inner product, and little on `text`, whose partitions had
only 4 groups each. They also removed the need for 12 partitions per shard, which had raised the lists of
a `text` query from 50 to 65 at k = 1,000.

Training on 192 groups with weights by difficulty, and balancing by estimated cost, changed the coverage by
under 1% and the balance not at all. [docs/internals/sharding.md](../docs/internals/sharding.md) has the shipped design by overlap
and sample size.

## When the home is enough

This took three attempts. Lists per query at k = 1,000 / 3,000, with partitions × 3:

| Rule | `text` | Home alone | 10M generated | Home alone |
| --- | --- | --- | --- | --- |
| One shard | 65 / 119 | | 66 / 135 | |
| Add shards until 20% of all candidate groups remain (a39e36d) | 89 / 132 | 22% | 156 / 178 | 4% |
| Add shards until 10% of the 48 best groups remain | 98 / 192 | 54% | | |
| Home alone if it lacks under 5% of the 48 best; else add shards until 5% of all remain | not run | 38% | 74 / 142 | 47% |
| The same with 10% | 71 / 134 | 54% | no result | 62% |
| The same with 20% | fails the gate | 74% | not run | 79% |

- The 48 best groups predict the lost recall better than all candidates: a correlation of 0.83 against 0.70.
- The mean recall is never the problem. The rule that at most 1% of queries fall 0.10 below the target is: a
  few queries whose recall is capped make the probe model read more for everyone.
- The loss sits in the hard queries. On the 10M index with groups × 4, staying at home cost the easiest third
  0.0002 of recall and the hardest seventh 0.07. With groups × 6 and older group centroids, a limit of 5% needed
  2.5 times the lists. [probe-model.md](probe-model.md) has the rule that scales the limit by difficulty.

## Spreading popular queries

Under Zipf(0.9), the top query is 700 requests/s of 15,600, and a queueing simulation put most misses on
its two replicas. The pseudorandom term first depended on the best group only. It now depends on the
eight best groups and k, so the requests near one item spread over all shards that cover them within 3%.
At overlap 6, a query's most frequent home gets 28% of its requests when k varies; at overlap 3, 59%.
Identical requests still have one home.

| Largest term, share of coverage | 1% | 2% | **3%** | 5% |
| --- | --- | --- | --- | --- |
| Home lacks under 2% | 98.9% | 99.0% | 98.7% | 98.3% |
| Share of the most frequent home | 39% | 31% | 28% | 24% |

## Costs and limits

- Overlap 6 takes six times the drive space and loading time, and 7.3 bytes of centroids per vector at 64
  dimensions. At 200 billion vectors on the target's drives, the default allows an overlap of about 2.
- The sample must grow with the index: it is what tells which groups matter. 131,072 queries suffice for
  the 55,000 groups of 100M vectors, and cannot for 100 million groups, where the partitions' neighborhoods
  would decide.
- A client holds a router of up to 256 MiB, about 6 billion vectors of 64 dimensions. Beyond that, queries
  enter at any node and make two calls to their home.
