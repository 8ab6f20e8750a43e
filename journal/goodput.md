# Misses near saturation

This revises the admission queue, the hedges and the congestion window of [dispatcher.md](dispatcher.md).

## Problem

On 20 nodes the goodput was half of the saturation rate. A temporary patch logged every missed call: its attempts,
their errors and the load of each replica. `rec` in six shards with one home per query, 8 s at 80% of saturation:

| Cause | Misses of 1,820 |
| --- | --- |
| Refused on arrival, and no other replica was tried | 1,282 |
| Refused on arrival by two or three replicas | 243 |
| Timeout | 238 |
| Refused by another shard, or before the reads | 57 |

- Most refused queries were behind 3 to 6 ms of work, with 19 ms left. One popular query had lifted the offered
  utilization of three nodes above 1, which shortened their queues within 150 ms.
- The client skipped every replica that had refused anything in the last 20 ms.
- The guesses that were wrong: the congestion window refused nothing, and the sampled calls had over half of the retry budget.
- The misses fall in the seconds whose most popular query is hard. It is 6.4% of the traffic, so one with four times the
  mean cost adds a fifth to the whole cluster's load.

## Admission

A query with a short timeout now chooses its lists on arrival, so the queue knows its size, and its scans on other nodes
wait concurrently. A credit replaces the offered utilization: waits above 20% of the timeout and refusals spend it,
shorter waits earn it, and only an empty credit shortens the queue. One ordered map replaces the two levels and their counters.

The same cluster and schedule at 12,000 queries/s, one run of 7 s each. The old code missed 0.44% at 10,900 and 1.7% at 13,400.

| Variant | Missed | Of these, timeouts |
| --- | --- | --- |
| Admit whatever is expected to finish within 90% of the timeout | 1.59% | 76% |
| Within 70% | 0.86% | 35% |
| Within 55% | 0.64% | 7% |
| 70%, and start a query only behind 5 ms of work | 0.75% | 14% |
| 80%, and count a query's own work 2.5 times, to refuse hard ones first | 0.86% | 21% |
| **Wait for at most 55%, and finish within 90%** | 0.42% | 7% |

The first row was the plan, and was worse than the old code. A full queue takes longer than its estimate, probably because
later queries are planned meanwhile and share the reads of earlier ones. A timeout wastes its work, so it causes further
misses. Refusing nothing that could be answered in time is therefore not the way to miss least.

Retrying every refusal also lost. In simulation (`fan_out`), it missed 0.69%, the old rule 0.31%, and a retry only where
the replica's expected latency leaves time 0.30%. With one shard on all nodes the three were 0.20%, 0.12% and 0.08%.
A hedge has an earlier deadline than the admitted queries and overtakes them; counting those with a slightly later
deadline as earlier work lowered the timeouts at a round trip of 3 ms from 0.23% to 0.15%.

## What bounds the goodput

With one home per query, a group of three replicas cannot shed load. That also explains why the saturation rate fell
to two thirds with one node down. 39 simulated nodes at 15,600 queries/s of 1.4 ms, with CPU steal and one down, miss 4.1%
with one home and 0.15% with three, and no setting of the dispatcher moved the first figure by a tenth.
[Second homes](shard-scheme.md) were the fix. With them, 134 of the 154 misses in 20 s at 13,000 queries/s fell in one
stall of the whole machine.

## Hedges on a slow network

On 39 VMs the new admission lowered the misses at 15,600 queries/s from 29% to 1.0% and 2.3%, together with a cheaper
index. Most were now timeouts with one attempt: the hedge delay followed the 95th percentile, which was 13 ms. Share missed
in simulation, with a round trip of 3 ms:

| Variant | `three_homes_steal` | `two_homes_stalls` | `stalls_many_clients` |
| --- | --- | --- | --- |
| Hedge at the 95th percentile | 0.169% | 0.326% | 0.330% |
| At most at 45% of the timeout | 0.234% | 0.258% | 0.127% |
| That, with a looser check of the target and a reserve of the budget for refusals | 0.164% | 0.215% | 0.110% |
| No percentile: ping by 20%, hedge if it is overdue or at 45%, one reserve | 0.152% | 0.231% | 0.248% |
| At 50%, with a second reserve for suspected nodes | 0.157% | 0.196% | 0.157% |
| The same at 60% | 0.156% | 0.207% | 0.208% |

The last two rows send 8% and 3% more requests in the first column; **55%** was chosen. The third row is as good, and has more state.

The congestion window lost its measurement intervals. A timeout lowers it by one, from 256 above the pending calls, and an
answer raises it. Saturated links answer 7,970 queries/s, against 8,030.

## Batch jobs

Running batch queries delay interactive ones, since planning, merging and shared reads are not preempted. `rec` at 6,250
queries/s beside a closed loop, in runs of 3 to 5 s. Cells are the share missed, the mean in ms and the batch job's rate:

| Batch work that may run | On the same index | On one of 88,000 vectors |
| --- | --- | --- |
| 16 ms | 0%, 5.1, 9,800 | **4.3%**, 10.2, 18,300 |
| 4 ms | 0.06%, 6.3, 12,000 | 1.0%, 7.3, 34,900 |
| 1 ms | 0.07%, 5.4, 10,400 | 0.03%, 5.8, 38,200 |
| **0.5 ms** | 0%, 3.3, 7,200 | 0.07%, 5.2, 35,100 |
| One query, behind nothing | 0.004%, 3.7, 4,100 | 0.08%, 3.6, 32,000 |

Without interactive queries in the last 100 ms, the limit stays 16 ms.

## Stalled drives

A scan used to skip stalled drives, and returned to them, outside the admission queue, if no replica answered. It now always
starts locally with its ticket, and is hedged at once. Callers avoid the node, so few scans run twice.

## Result

[docs/benchmarks.md](../docs/benchmarks.md#20-nodes-under-faults) has the full run. The goodput is 74% of the saturation rate on
the 10M preset and 60% on `rec`, so the aim of 80% is missed, and `rec` has 1.5 times the goodput of 0.2.0 instead of 2.5.

- A closed loop shares the reads of popular queries, so it takes 10% to 15% less CPU per query. At its goodput, the preset
  keeps the cores 87% busy.
- `rec` takes 1.4 ms of these cores, so even its saturation rate is only 2.6 times the old goodput.
- Under stalls, `rec` failed trials of 60 s at 5,870, 5,580, 5,160 and 4,580 queries/s with 0.2% to 1.1% missed, after
  holding 5,870 for 6 s. The likely cause is a period in which both remaining replicas of one shard stall; it was not traced.
- A run on a shared Zen 5 machine at 416b19b saturated at 22,300 queries/s, but held only 9,350 for 20 s. Its CPU time per
  query varied between 0.9 and 1.5 ms.
- The publication of a rebuilt `rec` loaded nothing, because its lists were identical. The driver now changes the k range.
