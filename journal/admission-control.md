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

## Hedging

The scoring round doubles as a liveness probe: the scan prefers the replica that has just answered,
whose load is also fresh. A call is hedged after its predicted time, which is the round-trip bound
plus, for a scan, 1.5 × (load + service time). On the VMs, whose round trip varies between 1.5 and
3.6 ms, 13% of the queries at 2,000 per second contained a hedge, within the budget of 5% of calls.
