# Dividing large scans

This revises the admission and the hedges of [goodput.md](goodput.md). It reverses the finding of [shard-fan-out.md](shard-fan-out.md)
that dividing scans gains nothing, which was for `rec` and for the replicas of one shard.

## Problem

On 20 reference nodes, 10 million `tower` rows missed the service level at half of their saturation rate; see
[where-the-time-goes.md](where-the-time-goes.md). Two indexes appear below. In both, about half of the scanned lists are in two shards.

| Index | Shards | MB per query | Nodes | Lists of a query's largest scan: median, p99, most |
| --- | --- | --- | --- | --- |
| *Groups*, as 0.5.0 builds it | 6, on disjoint groups of 3 or 4 nodes | 4.2 | 2.0 | 264, 1,380, 2,540 |
| *Ring*, the new default | 20, with 2 replicas | 3.3 | 3.1 | 194, 755, 1,790 |

A temporary patch logged every query's plan and outcome. The groups at 4,400 queries/s missed 490 of 52,469 requests in 12 s:

- 76% were refusals, mostly after routing, because the lists did not fit behind earlier work. 70% of the misses had 500 to 2,500 lists.
- Two of the 12 seconds had 53% of the misses. Their most popular query, 6% of the requests, had 1,250 and 2,100 lists.
- A lone scan takes 7 µs for each list, against 5.5 µs at the drives' rate.
- Callers choose a replica almost blindly. A client thread hears from a node every 27 ms, and a backlog lasts about 10 ms.
- The guesses that were wrong: without hedges of responsive nodes there were 533 misses, and also without the wait credit 564.

All trials shared the machine with other work, and **misses follow the CPU time per query**, which varied from 2.8 to 3.4 ms for one
binary. A tenth more doubles them. Differences below a factor of two between single trials are therefore noise.

## Design

A scan averages the copies of each id below a threshold, which it takes from a sample of all its distances. Dividing its lists into
further tasks would thus change the answer. The division would have to be part of the plan and of calibration, could not follow the load,
and would differ between the nodes of a rolling upgrade.

A helper therefore returns *entries*: those up to a bound, unaveraged and list by list, with their part of the sample. The owner imports them
and selects as if it had scanned those lists. The result is bit-identical if its threshold stays below every bound, which it checks. So any
node that holds a list may scan it, also one of another shard, and the choice may depend on anything.

| Question | Rule |
| --- | --- |
| When? | If the scan would finish after 40% of its remaining time, whether it is large or waits behind others |
| How much? | What exceeds 25% of that time, in up to five parts of about 12.5% and at least 0.8 ms. The worst-ranked lists move, since they have the fewest near entries |
| To whom? | The healthy holder with the fewest pending calls and the lowest last report |
| How is a stale report corrected? | The helper refuses behind more than 25% of the time. A third did, after 1.1 ms |
| And then? | The owner scans the part, or refuses the query if that could not finish. The same holds for a suspected helper, and for a node of 0.5.0, which answers `UNIMPLEMENTED` |
| How many entries? | 7 for each expected result, plus 1,024. A part of `tower` needed 3.9 at the median and 10.4 at the 99.9th percentile, and none of 9,398 would have lacked any. A lack repeats the scan locally, and raises later limits by half |

The first version returned 24 entries for each result, 13,000 for a part, and took about 0.2 ms more CPU time per query.

On the ring, 2,000 answers under load were identical to those of 0.5.0 in ids and distances, also with half of the nodes running 0.5.0.

## Simulation

A throwaway simulation replayed 10,000 logged plans with their holders, on nodes with a core, drives, deadline order, shared reads and stale reports.
For the groups at 4,400 queries/s it missed 0.63% without division and 0.30% with it, where the cluster missed 0.72% to 0.93% and 0.27%.
It starts queries on arrival and has no cache misses, so it did not show the failure of the next section. Share missed in 200 s on the ring:

| Variant | 4,200/s | 4,800/s |
| --- | --- | --- |
| No division | 0.166% | 0.74% |
| Only among the replicas of the shard | 0.146% | 0.71% |
| **Also among overlapping shards** | 0.105% | 0.63% |
| That, refusing if a returned part would pass 90% of the time, as built | 0.144% | 0.63% |
| Large scans always striped over the replicas by a hash, so that identical queries share reads | 0.122% | 0.68% |
| A busy replica refuses a first attempt, which goes to the other | 0.121% | 0.76% |
| Every message carries the sender's table of all loads | 0.080% | 0.47% |
| Replicas chosen by a long average of their reports | 0.087% | 0.49% |
| Admission up to 105% of the time, instead of 90% | 0.095% | 0.48% |
| A scan is dropped once its reads cannot finish | 0.086% | 0.47% |
| Admission and division know which reads would be shared | 0.091% | 0.52% |
| The last four together | 0.049% | 0.23% |
| 5% less CPU time | 0.048% | 0.28% |
| Uniform popularity | 0.026% | 0.27% |
| Every choice knows the exact loads, at no cost | 0.009% | 0.07% |

Each row below the bold one changes that variant, and only the first of them was built. On the cluster, admission up to 102% raised the timeouts under overload sixfold.

- Division matters more with larger scans. With the groups and 1.8 times the lists, 1,000 queries/s missed 0.41% without it and 0.014% with it,
  and exact loads alone left 0.32%.
- Pinging candidates before dividing was no better than offers that they may refuse, and a second helper for a refused part no better than none.
- Reads in the order of size, as a later deadline for large queries, raised the misses two to three times. The misses are the large queries.
- The first model let concurrent parts of one query share a fixed share of their reads, and promised a tenfold gain from deterministic parts. With
  individual lists that gain vanished: a part is read before the next identical query arrives.
- Spreading without the helper's right to refuse was worse than no division above 70% load. One hard query then makes many small ones late.

## What failed on the cluster

With one thread, a query could wait unplanned for 15 ms behind the scans of other nodes. The commit "serve: divide late scans among the nodes
that hold their lists" therefore planned it on arrival, and never refused a returned part. That was good while the cores had room: the groups
missed 0.27% at 4,400 queries/s, the ring 0.05% to 0.15% at 4,100 against 0.32%. On slower cores it wasted work. At 4,900 queries/s they answered
3,900 with the ring, where 0.5.0 answered 4,400 with the groups, and ordinary queries timed out. The ring at 6,000 queries/s, in single trials of 4 s:

| Planning on arrival | Division | Missed | Of these, timeouts | Mean ms | CPU ms |
| --- | --- | --- | --- | --- | --- |
| Yes | Yes | 7.1% | 57% | 10.5 | 3.35 |
| Yes | Yes, and returned parts may be refused | 6.1% | 38% | 10.5 | 3.29 |
| Yes | No | 3.8% | 49% | 9.9 | 3.11 |
| No | No | 3.1% | 7% | 8.5 | 3.06 |
| No | Yes | 2.6% | 10% | 8.3 | 3.05 |
| **No** | **Yes, and returned parts may be refused** | 2.1% | 8% | 7.7 | 2.94 |

A query in the node's queue has cost nothing yet, on any node. The commit "dispatch: keep queries in the queue of a busy single thread again"
removed the early planning. The first check of overload had missed this: it used the groups, and the same answer rate hid six times the timeouts.

## A slow network

On [40 VMs](tower-fleet.md) with a round trip of 3 to 4 ms, this code missed 18% to 31% where the earlier one missed 6% to 12%, with more CPU time and more reads for each MB. The VMs' steal
differed too, and the cause was not isolated. But a part takes 0.8 to 2.5 ms, so such a round trip costs more than it saves. A helper is therefore chosen only if the round trip of
its TCP handshake was shorter than the part's scan. That leaves one machine's trials unchanged, and **has not been measured on a slow network.** The latency of pings was rejected as the
signal: they are sent only to a silent node, so they measure its stalls.

## Hedges that cannot finish

On VMs with a round trip of 4 ms and a mean latency of 12 ms, 6% to 8% of the queries were hedged at 11 ms, almost never in time. A replica's estimate
follows the sizes of its last few queries, so one always seemed fast enough. A responsive node is now hedged only if the mean latency fits in the remaining
time. That changes none of five scenarios of `simulation_benchmark` by more than a tenth at a round trip of 3 ms, and was not run on VMs. Requiring 1.5 times the
mean raised the misses of `stalls_many_clients` from 0.12% to 0.27%.

## Result

**The aim of holding the service level at 80% of saturation is missed, and the gain is close to the noise.** The ring saturates at about 7,200 queries/s on this
machine. Each figure is one trial of 4 to 14 s on the ring, as the share missed and, in parentheses, the CPU ms per query. The earlier code is that before any of this.

| Offered queries/s | Earlier code | With the chosen rules |
| --- | --- | --- |
| 4,200 | Not run | 0.11% (3.08), 0.20% (3.16), 0.28% (3.10) |
| 4,500 | 0.47% (3.19) | 0.28% (3.12), 1.01% (3.38) |
| 4,900 | 0.68% (3.06) | 0.29% (2.98), 0.48% (2.99), 0.56% (3.11), 0.56% (3.13) |
| 7,500: answers/s | 6,790 (2.83) | 6,690 (2.86), 6,360 (3.03) |
| 3,500 with a node killed; other seeds and nodes on each side | 0.22% (3.16), 0.34% (3.18), 0.40% (3.22) | 0.34% (3.24), 1.65% (4.01), 8.6% (4.12) |

The only trial of 60 s was of the first version, at 4,000 queries/s: 0.18% against 0.29%. With the chosen rules the groups missed 0.47% and 0.36% at 4,200, and 5.6% at
4.2 ms of CPU time, so the ring is the better layout without a fault. With a killed node, neither the layouts nor the division were shown to differ. Starting a query once no
work with an earlier deadline remains made no difference in two pairs of trials.

## What stands in the way

1. **CPU time.** The cores are 70% busy where the service level ends, and the drives under 50%. A profile of the ring is flat, except that copying from tmpfs takes
   35% and the network's system calls 10%.
2. **Stale loads.** Exact ones would give about 15% more rate in the simulation. No affordable signal came near them.
3. **Popular hard queries**, whose lists are on two to four nodes. The list cache is the remedy, and these trials turn it off.

Scans with a filter, attributes, several vectors or error estimates are not divided. Division was not measured
on nodes with several threads or with the list cache. Under the heavy stalls of `benchmarks/node_faults.py` the first version gained nothing: 0.94% against 0.98%.
