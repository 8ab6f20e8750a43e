# Hot spots across nodes

[hot-drives.md](hot-drives.md) covers hot lists within one node.

## Problem

Shards follow the geometry, so the queries near a viral item need the same two replicas. On 40 VMs at
2,800 queries/s, moving 80% of the traffic onto one item made the cluster refuse 27% of all queries,
and 35% after an instant jump, for as long as the item stayed hot. Extra replicas take seconds to load.

## Design

Lists and group blocks are immutable and self-contained, and a shard request is a pure function. So
each coordinator counts the remote blocks that its own queries use, copies the hot ones into its
cache, and runs those requests itself once it lacks at most a tenth of their blocks. It needs no
coordination or invalidation, the load spreads as evenly as the clients do, and answers are identical.

## Measurements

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

The next step would be to copy from coordinators that already have the blocks, as a tree, which would
take the replicas' bandwidth out of the transition time.
