# An overload of one index

## Problem

A node has one queue, ordered by deadline, and one credit that shortens it under sustained overload. Neither knew of
indexes, so an index at three times the node's capacity had the queries of every other refused at its own rate.

## Method

`benchmarks.control_plane overload --nodes 1 --served-rows 40000`: one serving thread and two reference drives, which bind at
about 880 queries/s. One index gets three times that, and another a tenth of it, with k from 1,000 to 3,000 and a timeout of
20 ms. The node and both generators shared two cores of a busy machine. Three runs of 10 s each.

| Rule | Refused queries of the other index, of about 860 | Answers/s of both |
| --- | --- | --- |
| One queue for all | 667, 683, 670 | 612, 627, 550 |
| Light indexes go first, with a credit of their own | 34, 28, 36 | 656, 658, 512 |
| **And threads start at most 4 ms of reads meanwhile** | 1, 0, 0 | 617, 600, 618 |

The first two rows alternated; the third followed them. The other index's mean latency rises from 2.6 to 5.1 ms. The second
step was needed for the first 0.3 s of an overload, in which a thread has 16 ms of reads in flight that nothing can overtake.

## Options that were not built

| Option | Reason |
| --- | --- |
| Round robin over the indexes | It counts queries, so an index with 5 ms queries limits one with 0.2 ms queries to its own rate |
| Weighted fair queueing | It needs each query's cost on arrival, which is known only after planning, and it changes the order also without an overload |
| A credit for each index | When 300 indexes overload a node together, each spends its credit 300 times as slowly, so the queue stays full |

An index is *light* if it has lately read less than 3/4 as much as the busiest one. If the light ones overload the node too,
the busiest gets nothing, its usage decays, and the next ones stop being light. That converges to max-min fairness without a
list of indexes. With one index, no query is light, and the queue behaves as before.

## Scans for other nodes

These bypass the queue, and were refused alike for all indexes. They now count toward the same usage, and their refusals mark an overload. While a light
index is protected, the scans of the others pass the credit of the thread's admission queue, as new queries do, which keeps that queue short.
Ordering the light scans first was not built, because they could not overtake the reads that have started. In the simulation of
`NodeQueueTest`, beside twice the capacity, the light index went from 300 refusals of 300 scans to none. No cluster was measured.

**Open.** Only a node whose drives bind was measured; `NodeQueueTest` simulates one whose
threads do.
