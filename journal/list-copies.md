# Copies, replicas and overlap from the size of a query

**Problem.** On 20 nodes, a query of `tower` 10M read 4.2 MB, where the manual had 2.9 for one shard. Reads take half of a query's CPU time, and
the drives saturate at the same rate as the cores.

All indexes have `--k-range 1000:3000 --max-excluded-ids 1000`, and each is one build. A *task* is one shard's part of a query.

## What each part costs

`tower` 10M on 20 nodes, 2,000 unseen queries with k from 1,000 to 3,000. The first row is the earlier default. Rows 2 to 5 are other shards
for its lists, with its probe model. MB is scaled to a recall of 0.91 by the power 0.7 of the miss rate, which overstates the second row.

| | Copies | Shards × replicas | Bytes per vector | MB | Tasks |
| --- | --- | --- | --- | --- | --- |
| **Before** | 4 | 6 × 3 or 4 | 1,150 | 4.14 | 2.14 |
| No shards, and none skipped | 4 | 1 × 20 | 5,700 | 3.99 | 1 |
| Two replicas | 4 | 10 × 2 | 1,150 | 4.09 | 1.77 |
| The same with less overlap | 4 | 10 × 2 | 683 | about the same | 2.63 |
| A ring | 4 | 20 × 2 | 1,150 | 4.09 | 2.32 |
| No precise lists, 4 bits instead of 4.5 | 8 | 10 × 2 | 1,150 | 3.14 | 2.21 |
| The same lists without shards | 8 | 1 × 20 | 6,200 | 3.08 | 1 |

| Part | Bytes per vector of one replica | Effect on the bytes of a query |
| --- | --- | --- |
| Copies | 44 each | Nearly the whole loss. Eight instead of four save 16% at 2M rows and about 21% at 10M |
| Precise lists | 109 | None directly. They made the build choose four copies |
| Replicas and overlap | | None. They decide the tasks, and where load can move |
| Skipped shards | | 2% to 4% |
| Id index | About 150, [by mistake](bugs/id-index-beyond-flash-budget.md). Stored rows are never on the drives | None |
| Unfilled lists; list headers; ids | 1.4%; 4%; 7% of the lists | The same shares |
| Merged reads | | None. They cover only needed lists |

The routing budget was not varied.

**The cause.** The build kept more than four copies only if *every node* had room for the whole precise lists, whatever the data. So nearly every
fleet had four.

## Options

A throwaway variant of `shard_design_benchmark` simulated the queues: 0.8 ms for a query, 4.5 µs for a list, 0.35 ms for a further task,
Zipf(0.9), 200 seconds, and 0.1% misses of 20 ms. It divided tasks of over 5 ms among their replicas. More copies were emulated
by less space and fewer lists.

| Copies | Shards × replicas | Tasks | Queries/s | One node down | One down, uniform popularity |
| --- | --- | --- | --- | --- | --- |
| 4 | 6 × 3 or 4 | 2.14 | 3,860 | 3,230 | 3,770 |
| 4 | 10 × 2 | 1.77 | 3,880 | 3,210 | 4,540 |
| 6 | 10 × 2 | 2.25 | 3,610 | 2,710 | 3,110 |
| 6 | The same with more second homes | 2.71 | 3,940 | 2,980 | 3,750 |
| 8 | 10 × 2 | 2.63 | 3,670 | 2,240 | 2,860 |
| 6 | 20 × 2, ring | 3.42 | 4,650 | 3,580 | 4,650 |
| **8** | **20 × 2, ring** | 4.23 | 4,710 | 3,400 | 4,450 |

I expected mirrored pairs to win, since they have the lowest mean cost. But a pair cannot pass load on, so a failure or a popular large query
overloads it. The ring takes as much CPU time as the earlier default, divides a large query among more nodes, and lets load pass from node to node.

Three replicas beside shards of their own for the precise lists were not built. By arithmetic they leave 6.3 copies and no overlap.

## The model

`ChooseCheapestCopies` tries each number of copies with the shards that would follow from it, and minimizes

    bytes at four copies × (copies / 4)^(-1/3)  +  256 KiB / sqrt(share of the hot lists in a shard)

The second term is the tasks. It predicts 2.1, 2.4, 3.4 and 3.9 of them where `tower` has 2.14, 2.25, 3.42 and 4.23, and too few for `rec`, 1.9
against 2.25. A task's 256 KiB is about 0.25 ms of a core, against 3.2 µs of a core and 5.5 µs of the drives for a list.

The model has no latency. On 40 VMs a round trip took 4 ms, half of the allowed mean, so where a shard holds a third of the hot lists and most queries
stay on one node, copies may not lower that share. Elsewhere most queries already pay the round trip. With `--norm-sigma 0.25`, the estimated share on 40 nodes is 0.42 at
3M rows, and should rise with the rows.

The bytes must be known before the lists exist. `size-lists` therefore sums the hot lists of the partitions in which a training query has
results. A query reads a nearly constant share of them. The constant, 2.25% at four copies, is from the first three rows:

| | Lists of those partitions | Lists read | Share | Chosen copies |
| --- | --- | --- | --- | --- |
| `tower` 2M | 10,100 | 250, in one shard | 2.5% | 4 |
| `rec` | 8,600 | 154 | 1.8% | 4 |
| The preset, 4M | 3,200 | About 75, from other sizes | 2.3% | 4 |
| `tower` 10M | 24,000 | 506 | 2.1% | 7.5 |

## Result

20 memory-backed reference nodes with one binary, one trial of 15 s for each cell, beside other work at a lower priority.

| | MB | Nodes | CPU ms | Saturation | Missed at 3,900/s; mean ms | At 4,900/s | At 3,900/s, one node killed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 4.26-4.38 | 2.0 | 3.27 | 6,090 | 0.86%; 6.8 | 2.73%; 8.1 | 1.60%; 7.2 |
| **7.5 copies on a ring** | 3.43 | 3.1 | 3.13 | 6,330 | 0.23%; 5.2 | 1.00%; 6.5 | 0.73%; 6.0 |

**Demand weighted by cost lost.** In the commit "index: weight a query's demand for a shard's groups by its cost", a shard takes the groups of its costly
queries first. That lowered the tasks from 3.63 to 3.29 and from 3.31 to 3.27 on two rings, and from 2.25 to 2.15 on `rec`. But it concentrates the large
queries in one shard. The simulated rate with a node down fell by 2%, 11% and 1%, and the cluster missed 2.5% instead of 1.8% at 4,900/s. It is reverted.

With scans divided among replicas, and a busier machine, the two layouts missed 1.6% and 1.2% at 4,400/s, 4.3% and 3.6% at 5,000/s, and 1.4% and 0.6%
with a node killed. Their saturation was equal, at 6,280 and 6,120. **So the ring saves a fifth of the bytes, but no CPU time.**

**More second homes did not win.** With `kMovableLoadValue` at 5 and a weight of 0.7 for second homes, the simulated rate with a node down rose from 3,970 to 4,790.
In the cluster, a query took 0.4 more nodes and 0.2 ms more CPU time, and missed 1.0% instead of 1.1% at 4,200/s, and 1.0% instead of 0.6% with a node killed.
Letting a query skip 15% of its groups instead of 10% removes half a task, for 1% to 3% more lists at equal recall. It was not adopted.

## Costs

**Written rows.** Once over 16,384 upserted rows wait, a query calls every shard. These are the same lists with 100,000 such rows, at 1,500 queries/s:

| Shards | CPU ms without them; with them | Mean ms |
| --- | --- | --- |
| 6, beyond the flash budget | 3.8; 5.2 | 4.2; 5.6 |
| 20 | 4.1; 6.7 | 4.2; 7.1 |

That is more than the copies save. If a build merges writes, the model therefore charges a third of a task for each shard, and `tower` 10M keeps four copies.
A build before an index's first write cannot know of them.

**Spare replicas.** A shard of the ring has none while a node is down, so [a stall then misses deadlines](shard-scheme.md). That was not measured again.

**The build.** Eight copies take 13% more CPU time than four at 2M rows.

## What stands in the way of 3.0 MB

- **The flash budget.** Two replicas of 7.5 copies and of the precise lists take 880 bytes, and the rest is the least overlap that moves load.
- **The codes.** 4 bits instead of 4.5 read 4% less at 2M rows, and about 4% less at 10M after allowing for the copies. But page 2 then needs a probe k of 8,750 instead of 5,800, and 3 bits
  fail calibration. The rule for the bits is unchanged.
- **Equal room everywhere.** The reads of a list differ tenfold between partitions, and the busiest tenth of the lists has 28% of them. Room in proportion to
  demand would by arithmetic save 7%, but make the overlap dearer and rare queries harder. It was not built.
- The manual's 2.9 MB was not reproduced: 8 copies in one shard read about 3.1 here, with a probe model that was fitted for 10 shards.
