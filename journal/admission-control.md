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
to saturation; see [benchmarks-0.2.0.md](benchmarks-0.2.0.md).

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

## Clients with different timeouts

Every measurement above had one timeout. The check of the guarantees mixed them, and found 2 s queries
refused below saturation ([fault-testing.md](fault-testing.md)). Reproducing that showed three faults. The
local runs are on three one-core nodes with 400,000 vectors, which saturate at 3,400 queries/s.

| Fault | Before | Cause | Change | After |
| --- | --- | --- | --- | --- |
| A burst of 96 queries with 2 s timeouts, 1 s after a client with 1.5 ms timeouts had stopped | 7,028 of 7,554 attempts refused | That client's queries were all slow, so the shared limit fell to 4, and only queries could raise it | A limit and a count for each power of two of the timeout. A limit expires 500 ms after its last slow query | 0 of 693 |
| 400 queries/s with 20 ms beside a closed loop of 200 with 2 s | 1,973 of 1,976 refused | The load counted lists that the deadline order would have read later | Requests with over 250 ms are bulk, and not in the others' load | None; 0 to 5 late |
| 8,000 queries/s with 2 s for 4 s | 1,580 answers/s from the first second on | See below | The bulk queue | 3,020, 3,420, 4,110 |

The first attempt to reproduce it, steady Poisson load of both kinds, refused nothing: a node rarely ran
four queries at once.

A load by exact deadline was rejected. A hedge would then be admitted ahead of queries that had been
promised their time, which changes the tuned behavior with one timeout. With two priorities, traffic of
either kind alone sees the same load as before. Replies carry one load, so a thread reports the interactive
one for a second after such a request, and otherwise the total.

### The collapse with long timeouts

After the first two changes (73c2c94), the check overloaded eight nodes with 2 s queries, most of whose
lists were cached. Answers fell to 7% to 15% of saturation, locally and on VMs, and refusals went on for
1 to 7 s afterwards. The guess was a scan of all batches in the read scheduler, but the profile was flat,
with `malloc` first at 12%, and the drives were 21% busy. A turn of the event loop handles all new messages but
only 32 reads, so admitted scans starved while routing and scoring went on.

| Variant, on those eight local nodes under heavy other load | Answers/s in the overload | Refused of 19,428 from 0.1 s after it |
| --- | --- | --- |
| No queue | 250 to 1,300 | 498 and 1,435 |
| 32 run and the rest wait, for at most half of the timeout | 3,200 to 3,700 | 86 |
| The newest starts first while others expire | 1,500 to 5,100 | 2 |
| A full queue drops its oldest, and admission moves from arrival to the start | 1,900 to 4,800 | 95 |

The last row was a step back, probably because the concurrency limit counted the wait in the queue as
slowness and then refused the whole queue. It now counts from the start; the three-node run then refused 0 of
5,898.

Newest-first at all times would starve part of a closed loop, so at first it lasted 100 ms after each expiry.
The check then still had 71 of 18,255 refused: they arrived after the overload, queued behind its excess,
and were passed over when that began to expire. Now an expiry reverses the order for that query's longest
wait, and only a full queue extends it. On three nodes, the median latency in the second after the overload
fell from 385 ms to between 69 and 85.

The reversal at first started the query with the latest expiry. The Python client gives an attempt half of its
timeout, so its queries still waited behind the excess, and 10 were refused up to 0.45 s after an overload. It now
starts the latest arrival (8b2f725).

### Cost

Old (b7de350) and new alternated three times on VMs, in runs of 4 to 8 s. The first cluster ran 73c2c94,
without the bulk queue, and the second 35746c7, with the reversal of 100 ms.

| Cluster | Load | Old | New |
| --- | --- | --- | --- |
| Six two-core nodes | 10,500/s with 20 ms, answers/s | 3,450, 3,630, 3,840 | 3,670, 3,900, 4,220 |
| | The same with 100 ms | 4,740, 4,730, 4,950 | 4,770, 4,940, 5,290 |
| | 20 ms beside a batch, % missed | 97, 87, 94 | 7.0, 5.8, 3.8 |
| Four nodes with two threads and a list cache | Closed loop, answers/s | 13,900, 12,800, 12,700 | 13,800, 13,200, 13,200 |
| | 24,000/s with 20 ms | 11,200, 11,800, 11,100 | 11,100, **10,000**, 12,000 |
| | The same with 2 s | 13,700, 13,600, 12,500 | 15,800, 13,200, 14,400 |
| | Their mean latency, s | 0.56 to 0.66 | 0.18 to 0.23 |
| | 20 ms beside a batch, % missed | 83, 83, 86 | 59, 64, 50 |

The old version did not collapse on the second cluster, which has fewer shards than the check's.

Two cases remained. Cached lists, routing and the network served in order of arrival, so a saturating batch
still delayed short queries, as in the last row. And separate limits let the longer timeout fill a network
queue: at 400 Mbit/s and 1,500 queries/s each with 20 and 100 ms, they got 24 and 837 answers/s, against
352 and 691 with one limit. On the first cluster the 20 ms client lost that contest in both versions.
Lowering the bulk queue's 32 while short queries are slow would help both, but a client with a hopeless
timeout would then throttle the others again; it was not built.

## Cached lists blocked the event loop

With [the TLS fix](transport.md#one-tls-record-per-turn), and equally without TLS, over half of the admitted
queries were late if their lists were cached. A poll issued at most 32 reads, but finished every batch that
needed none. One turn therefore scanned the whole backlog, which takes a timeout, while new requests waited in
the socket. The queue also drained in every turn, so its load was never doubled.

A poll now finishes batches in the order of their deadlines until it has passed 768 KiB of cached lists
(6a9eb1f). Counting those bytes when the reads are issued was rejected, because the completions of many rounds
can arrive together. The setup is that of the TLS fix, with three runs:

| | Before | After |
| --- | --- | --- |
| 20 ms timeout, answers/s | 1,830, 1,330, 1,930 | 3,450, 2,810, 3,770 |
| Admitted but late, per second | 2,870, 3,140, 2,760 | 119, 249, 302 |
| 100 ms timeout, answers/s | 1,930, 1,930, 1,870 | 2,940, 3,320, 4,410 |
| Admitted but late, per second | 2,260, 3,020, 2,200 | 2, 6, 14 |
| 200 queries/s with 20 ms beside a saturating batch: mean ms | 10.3, 8.7, 13.1 | 2.8, 3.5, 2.5 |
| Their misses, % | 1.7, 0, 2.3 | 0, 0, 0 |

## The cost of a refusal through gRPC

gRPC spends its CPU time before the handler can refuse. The same node at 6a9eb1f, with TLS and no list cache,
in overloads of 4 s; ranges are over their seconds:

| Cores of the process | Offered/s | Timeout | Answers/s | Failed of the next 500, sent over 1 s |
| --- | --- | --- | --- | --- |
| 3 | 9,000 | 20 and 100 ms | 1,880 to 2,400 | 0 and 1 |
| 1 | 5,000 | 20 and 100 ms | 350 to 910 | 1 and 1 |
| 1 | 9,000 | 20 and 100 ms | 0 to 400 | 1 and 5 |
| 1 | 14,000 | 20 ms | 0 to 2 | All, and half of the following 500 |

So a call costs about 0.1 ms even if it is refused. In the last row calls queue inside gRPC, probably up to its
memory quota: in three earlier runs it also refused new connections for a second or more.

`GRPC_ARG_MAX_CONCURRENT_STREAMS` of 256 or 1,024 cut that row's later failures to 14 and 34, but answered no
more during the overload. With 2 s timeouts the answers fell from about 3,000 in the first second to under 60
per second, probably because the client then sends its oldest call first. It was not adopted.
