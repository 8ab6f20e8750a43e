# Placement of shards on nodes and of lists on drives

The ring is now the default only with fewer than three copies of the index; see [shard-scheme.md](shard-scheme.md).

## Problem

The target is goodput with one of 40 nodes down, and a query should touch at most 8 nodes. Two replicas
on mirrored pairs of nodes would double one node's load after a failure. Many small shards spread a
failure well but raise the fan-out.

## Method

An offline simulation on real list choices, not a running cluster. `text` (2.15M vectors) was built with
359 partitions, and 5,000 unseen queries with k uniform in 1,000-3,000 read 89 lists each. Partitions
were cut into shards by METIS on the co-access graph of 5,000 other queries. Load is lists read, as a
multiple of a healthy node's fair share. "Even split" sends half of a shard's requests to each live
replica; "load-aware" iterates least-loaded choice to its fixed point, which is the best that routing can
do. Nodes per query is a greedy cover of the query's shards, without the coordinator.

## Shards on 40 nodes

The load columns give the busiest node with one node down: the mean and the worst over the 40 choices.

| Shards | Placement | Shards/query | Nodes/query | Even split | Load-aware |
| --- | --- | --- | --- | --- | --- |
| 40 | Mirrored pairs | 5.7 | 5.3 | 2.00, 2.35 | 2.00, 2.35 |
| 40 | Random, 2 per node | 5.7 | 5.0 | 1.60, 2.01 | 1.15, 2.01 |
| 40 | **Ring** | 5.7 | 4.3 | 1.57, 1.81 | 1.11, 1.25 |
| 80 | Random, 4 per node | 7.5 | 5.7 | 1.38, 1.62 | 1.03, 1.08 |
| 80 | Ring, two strides | 7.5 | 5.6 | 1.34, 1.52 | 1.03, 1.03 |

- The ring (chained declustering) is one cycle through all nodes, so load can pass from neighbor to
  neighbor. A random placement can fall apart into short cycles, which act like mirrored pairs: that is
  its worst case of 2.01.
- The ring also has the lowest fan-out, with no affinity input: in this cut, shards with adjacent numbers
  are often read together. A separate ordering by affinity was therefore not built.
- The ring gains little without load-aware routing. With it, the limit is the busiest shard, which after
  a failure is served by one node: 1.25 here, and 1.38 with the cut that the build itself makes.
- Twice the shards remove that limit, for a third more shard requests. That is `shards_per_node = 2`.
  The default is 1 because each request costs CPU in two rounds; the two have not been compared on a
  running cluster. On 8 nodes, 8 shards already reach the floor (1.15 against 8/7 = 1.14).

## Changes after the first placement

A move copies a whole shard, so the balancer prefers stability. It moves a replica only if that lowers
the sum of squared node loads by a margin, which rules out cycles. Measured shares are stored in the
catalog and rewritten only after a change of 20%. Computing them from live load alone would fall
back to byte shares, and move shards, whenever traffic paused or the leader changed.

Repairs and moves are greedy and do not restore the ring. The next daily version does.

## Lists on 12 drives

The busiest drive's reads in one query, as a multiple of the mean:

| Layout | Mean | 99th percentile |
| --- | --- | --- |
| A partition on one drive | 5.99 | 12.0 |
| 32 consecutive lists on one drive | 3.31 | 7.03 |
| Each list on a random drive | 1.68 | 2.53 |
| **Round robin by list index** | 1.56 | 2.15 |

Round robin beats a hash only slightly, because a query takes scattered lists from many groups. Its real
advantage is that a location is computed from 12 offsets per partition, with nothing stored per list.
These figures are for one list per stripe unit; [drive-reads.md](drive-reads.md) covers longer units.

## The rules in detail

These are the rules of release 0.5.0.

Requests go to the least loaded replica, so a failed node's load passes to the other replicas of its
shards, and from those to the other homes of their queries. The controller also averages each shard's load over
`controller.load_averaging_time_s`. It moves replicas off busy nodes, and adds replicas to a shard whose
replicas each carry more than a node's fair share, or 1.5 times that if each node holds one shard.

A draining node serves each shard until the replacement is ready. `drain` fails if no other node can take or load a shard for 30 s, or if down nodes would leave it fewer than `controller.replicas`, until they are started or removed. The node stays `draining` until that changes or `drain --cancel`. Until it is `drained`, it gets a replica of a new version only if too few other nodes are available

`controller.node_replacement_delay_s` does not run while every node is down. A change of `controller.replicas` takes effect for the served
versions when the controllers restart.

One node downloads each replica of a lost one. A large index has one replica on each node by default, so its repair is not shared.
