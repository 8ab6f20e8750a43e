# Hot spots across nodes

[hot-drives.md](hot-drives.md) covers hot lists within one node.

## Problem

Shards follow the geometry, so the queries near a viral item need the same two replicas. On 40 VMs at
2,800 queries/s, moving 80% of the traffic onto one item made the cluster refuse 27% of all queries,
and 35% after an instant jump, for as long as the item stayed hot. Extra replicas take seconds to load.

## First design: takeover by every coordinator

Lists and group blocks are immutable and self-contained, and a shard request is a pure function. So
each coordinator counts the remote blocks that its own queries use, copies the hot ones into its
cache, and runs those requests itself once it lacks at most a tenth of their blocks. It needs no
coordination or invalidation, the load spreads as evenly as the clients do, and answers are identical.

100M vectors on 40 two-core VMs, 2,800 queries/s (60% of saturation), a 100 ms timeout, the item moving
every 3 s. One run of 5 to 7 s per cell; the table shows the share of all queries refused.

| Takeover | Hot from | Copy size | Normal traffic | One item | Five items | Instant jump |
| --- | --- | --- | --- | --- | --- | --- |
| Off | | | 0.8% | 26.9% | 0.1% | 35.1% |
| First version | 3 uses | 1 MiB at once | 5.3% | 5.3% | 4.5% | 1.2% |
| Paced (af07aad) | 8 uses | 64 KiB chunks | 2.6%, 1.4% | 13.2% | 1.5% | 4.1% (other items) |
| **Shipped** | 6 uses | 384 KiB chunks | 3.9% | 7.0% | 3.4% | 1.3% |

The first two rows used memory-backed drives. During all of them another process was reading 25 GB
from the object store on the load generators' machines, and normal traffic without takeover varied
between 0% and 1.5% between runs, so small differences mean nothing.

- Once the copies are in place, the hot item is cheaper than normal traffic: no refusals, a mean of
  10 ms instead of 18, and about 3 nodes per query.
- **The transition misses the goal of 250 ms and 0.1%.** It takes about 1 s. Forty coordinators each
  copy 2 to 4 MB from the same two to four nodes, whose tunnels carry about 130 MB/s and use the cores
  that serve queries.
- The first threshold also copied the lists of the most popular Zipf queries, which stop being popular
  a second later. That was a net loss on this network. The threshold is now higher, but these runs do
  not show that the loss is gone.
- Small chunks were meant to keep queries from waiting behind copies. They made it worse: each chunk
  waits in the overloaded replica's queue, so the takeover took twice as long.

On 8 nodes over loopback (`text`, 5,000 queries/s, a 20 ms timeout, first version), where copies are
cheap, the takeover was complete within the first 100 ms of an instant jump, with 2 refusals around
the two jumps. Those nodes were not saturated by the hot item even without it.

This mechanism remains for clients that do not route.

## Second design: cache replicas

Once the client sends each query to its home, no other coordinator sees the hot queries, so none
copies anything. Someone has to name further nodes.

| Who detects | Verdict |
| --- | --- |
| The client, by counting or by refusals | Not built. When 80% of 11,000 queries/s move over 1 s, the home's pair saturates after 100 ms, when the whole fleet of clients has sent 43 hot queries. With hundreds of clients, none has seen two |
| The home, which forwards the excess | Not built. It would still receive 4,400 queries/s on each replica, at 0.6 ms of network CPU each |
| **The home, which names other nodes in its answers** | One answer tells a new client everything, and detection needs five queries in all |

- A **region** is the set of queries that share 70% of their best 32 groups with a first one. A
  partition is too coarse: a node of a small index has only a few, so all would look hot. In 14 items
  with 400 perturbed queries each, all queries joined their item's region, and had 1 to 4 best groups.
  The client therefore keys the named nodes by best group and home.
- The **load** of a region is the service time of its queries over 50 ms, each weighted by the number
  of nodes among which its client chose. The home thus knows the total although it sees only its share.
- The home asks nodes in rendezvous order to **copy** the region around the mean query. Each finished
  copy is the source of the next, so the count doubles with each round, and the home sends only the
  first two. A node is named only after its copy, so no query waits for one.

### How much to copy

3M vectors, the same 14 items, the copy centered on the mean of six queries. Of an item's next 400
queries, those that a cache replica could not run from the copy alone:

| Copy, as a multiple of the central query's blocks | Fetch some groups | Fetch some lists | Lack over 10%, and go to the home |
| --- | --- | --- | --- |
| 1 | 7 to 27 | 4 to 75 | 0 to 118 |
| 1.5 | 0 to 7 | 0 to 48 | 0 to 17 |
| 2 | 0 to 7 | 0 to 25 | 0 to 8 |
| 3 | 0 to 7 | 0 to 6 | 0 |

Shipped: 1.5 for groups and 1.75 for lists, which is about the union of what the 400 queries read.

### First run, and what it changed

10M vectors on 40 VMs, with shards that left most queries needing three nodes, at 6,000 queries/s and a
20 ms timeout. Normal traffic missed 2.5 to 2.8%. Share missed by time since the move, over four moves:

| Pattern | 0-100 ms | 100-175 | 175-250 | 250-500 | 500-1,000 | Later |
| --- | --- | --- | --- | --- | --- | --- |
| One item, over 1 s | 1.3% | 2.9% | 2.9% | 0.8% | 0.5% | 0.4% |
| One item, instant jump | 61% | 30% | 2.1% | 0.13% | 0.28% | 0.07% |

- A query scores about 500 groups, and looking each up in the list cache and parsing it took a quarter
  of a node's CPU time. Copied groups now have their own cache, parsed and looked up by partition.
- The first version (fff3b62) preferred nodes whose own shards hold most of the region, and used those
  that hold all of it even with the cache off. Then the choice of the home was changed to spread one item
  over about five homes ([shard-overlap.md](shard-overlap.md)). Those same nodes are now busy with the
  item anyway, so both rules were removed. A node still reads the blocks that it holds from its drives.

### Ten nodes

25M vectors, an overlap of 6, 2,500 queries/s, three moves in each run. Every pattern missed at most
0.004% of the queries after the first move, with a p99.9 of 11 to 13 ms against 12 to 19 ms for normal
traffic, and killing a home replica of the hot item missed none of the next 15,055. But the run without
cache replicas missed none either: an item's five homes already cover most of ten nodes. Normal traffic
caused 0 or 1 copies in 8 s, so the earlier loss from copying popular queries is gone at this rate.

### Forty nodes

[benchmarks-0.2.0.md](benchmarks-0.2.0.md#hot-spots) has the runs on 100M vectors. At 10,900 queries/s, one
item over 1 s missed 3.8% with only its several homes, and 0.08% with cache replicas. After an instant
jump the misses were 2.1% in the first 100 ms, 0.85% up to 175 ms and 0.06% up to 250 ms.

Normal traffic there starts 4 to 8 regions and 4 to 17 copies a second, of 160 to 290 blocks each, and
missed 0.2 to 0.8%, against 0.1 to 0.2% with the cache off some minutes earlier. Three seconds without
cache replicas missed 0.69%, so the copies are not the evident cause. The cache was not alternated with
runs without it, and `kMaxUtilizationPerNode` was compared only on ten nodes, where 0.15 and 0.3 did not differ.

## Third design: copies on demand

The second design had a copy method, a planner for what to copy, margins, a doubling tree and a state for each candidate.
Commit 254b863 removed them, with about 600 lines.

- A region is a cell of the home table, so it needs no signature.
- Answers name cache replicas by rendezvous hashing, without waiting for a copy.
- A node that lacks blocks for a hot query has it answered as usual, and then repeats it in the background, fetching every
  missing block. Later queries extend the copy, so it needs no margin. The home also copies from its other shards this way.

20 nodes over loopback at 70% of their goodput, with two moves in each run. Cells are the share missed and the p99.9 in ms:

| Data | Normal traffic | One item | Five | From 250 ms after a jump | After killing the busiest node |
| --- | --- | --- | --- | --- | --- |
| 3M generated | 0, 7.4 | 0, 6.5 | 0, 4.6 | 0, 3.7 | 0, 3.1 |
| `rec` | 0, 10.9 | 0, 6.0 | 0, 7.4 | 0, 5.1 | 0, 5.3 |

All copies now come from the homes. On the VMs' tunnels, 37 copies of 1.5 MB from three nodes would take 140 ms; that is
arithmetic, and this design was not measured there.
