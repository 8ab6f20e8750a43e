# Admission control

## Problem

A node must refuse, before reading, the queries that it cannot finish, and keep answering at its
capacity when offered several times that. The bottleneck may be the drives, the core or the network.

## One load signal

Each serving thread estimates its load as accepted bytes × measured time per byte, where the time is
measured only while lists are pending. That one number follows whichever of the drives and the CPU
binds, so no model of either is needed. Per-drive queue estimators had been written for this purpose
and were removed unused.

A burst may fill the queue up to the timeout. Once the queue has not drained for 100 ms, the reported
load doubles, which holds it at half of the timeout.

The first overload run (one node, `text`, memory-backed, 4,000 queries/s offered) answered 880/s of a
saturation rate of 1,230, and a quarter of the admitted queries missed their deadline. The suspicion
was that the doubling never started. A trace showed that it did: 7.5 ms of work was queued, but
queries took 15 ms. Reads were issued round robin over the drives, so under a CPU limit the per-drive
queues drifted apart and each query waited for its unluckiest drive. Issuing in deadline order across
all drives fixed it; see [drive-reads.md](drive-reads.md).

## Queues that the signal cannot see

On 40 two-core VMs the serving threads were only half busy at saturation, because the VMs' network
tunnels used the rest of the cores. The backlog stayed low, everything was admitted, and the goodput
collapsed. A limit on each coordinator's running queries now falls by a quarter whenever more than 4
of 16 queries use over two thirds of their timeout, and grows by an eighth when none does.

Answers per second with a 100 ms timeout, one run of 4 to 5 s each, eight times one generator's rate:

| Index | Offered | Backlog alone | With the concurrency limit |
| --- | --- | --- | --- |
| 100M vectors | 4,000 | 3,680 | about 3,850 |
| | 8,000 | 2,750 | 5,240 |
| | 16,000 | 2,030 | 5,410 |
| `text` | 8,000 | 2,780 | 5,620 |
| | 16,000 | 890 | 5,890 |

Probabilistic throttling on the success ratio was considered and not built: while a shard has no
replica, its failures would throttle the healthy queries toward zero. A limit on concurrency ignores
quick failures and has a floor.

Offered four times their goodput of 3,967 queries/s at the 20 ms deadline, eight two-core VMs answered 1.90, 1.96
and 1.75 times it, and recovered within 0.15 s. The multiple is lower on quieter machines, whose goodput is nearer
to saturation; see [docs/benchmarks.md](../docs/benchmarks.md).

## Hedging

The scoring round doubles as a liveness probe: the scan prefers the replica that has just answered,
whose load is also fresh. A call is hedged after its predicted time, which is the round-trip bound
plus, for a scan, 1.5 × (load + service time). On the VMs, whose round trip varies between 1.5 and
3.6 ms, 13% of the queries at 2,000 per second contained a hedge, within the budget of 5% of calls.

## Does admission refuse queries that would finish?

One `sift` node at 200 queries/s refused 0.1005%. The guess was that the time per byte, measured mostly
at low concurrency, overestimates a burst. It does not. On eight one-node clusters (2M generated vectors,
600 queries/s, a 200 ms timeout so that nearly everything ran), each scan logged its predicted and its
actual duration. The table has the VMs with under 15% steal and at least 70 scans in the row:

| Predicted, ms | Median of actual / predicted | Finished within 19.5 ms |
| --- | --- | --- |
| 10 to 15 | 0.96 to 1.07 | 94% to 96% |
| 15 to 19.5 | 1.02, 1.03 | 71%, 77% |
| 19.5 to 25 | 0.98, 0.99 | 32%, 40% |

So about a third of the refused queries would finish, but nothing known at admission identifies them, and
the others delay their successors. A queue simulation with that prediction error (one FIFO server, log-normal
work with a mean of 2.5 ms and sigma 0.5, 2M queries) shows that the threshold is already at a flat optimum:

| Admit up to this share of the remaining time | Misses at 35% utilization | At 60% | At 70% |
| --- | --- | --- | --- |
| 0.8 | 0.177% | 1.27% | 2.41% |
| 0.9 | 0.153% | 1.19% | 2.31% |
| **1** | 0.147% | 1.21% | 2.38% |
| 1.3 | 0.149% | 1.28% | 2.62% |
| Everything, outside lasting overload | 0.149% | 1.31% | 2.71% |

Halving the mean work took the first column to 0.003%, so these misses belong to the scan. Two rules
did refuse queries needlessly, and were changed:

- A call gave up at the last 1 ms tick before its deadline. It now runs until 0.2 ms before it.
- One pause of the process filled a window with slow queries, and the concurrency limit fell to a few
  queries and rose by one per window. It now needs three slow windows in a row, and doubles in each
  window that stays below it.
