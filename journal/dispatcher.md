# One dispatcher and one admission queue

This replaces the mechanisms of [admission-control.md](admission-control.md),
[failure-detection.md](failure-detection.md), [client-routing.md](client-routing.md) and the first design in
[hot-spots.md](hot-spots.md). Those entries still say why each behavior is needed, and [goodput.md](goodput.md)
has the later changes.

## Problem

Only the C++ client reached a query's home in one hop. On 40 VMs gRPC had 56% of its rate and a mean of 11 ms
or more. Offered 26,000 queries/s, 70% of the misses were timeouts, and the mean was 11.9 ms. Hedges and
failure detection were written once for the client and once for nodes, three mechanisms limited overload, and
none could run without a real clock, so every comparison needed VMs whose noise exceeded the effect.

## Design

| Before | Now | Lesson that it keeps |
| --- | --- | --- |
| `ReplicaCall`, `Peer`, `HedgeBudget`, `Ticker`; `NodeLink`, `NodeSelector`, `HedgePolicy` | `Dispatcher`, `Endpoint` | A suspected replica still beats a node without the shard. A call fails fast only after a silence longer than its timeout. Fetches are not hedged |
| `Backlog`, `BulkQueue` | `AdmissionQueue` | Time per byte is measured. Little work runs at once, or routing starves the scans. An idle thread admits anything |
| `ConcurrencyLimit` | The dispatcher's congestion window | A queue in the network is invisible to admission. Hopeless timeouts limit only their own kind |
| Two calls to the home from the entry node | One forward of the whole query | |
| Every coordinator copies hot blocks | A forwarding node uses cache replicas, as the client does | The home sees a hot spot first |
| Callbacks that may destroy their caller | Coroutines that are cancelled by destruction | |

- **Forwarding had lost once** ([query-protocol.md](query-protocol.md)), when the home still asked six other
  shards. Now the home usually answers alone.
- **The newest-first order of the bulk queue is gone.** It repaired a queue that admitted more than it could
  start. A queue that refuses by the predicted wait has no such excess.
- **Overload is detected from the offered work**, refused queries included. Two signals were rejected on paper.
  "The queue has not drained for 100 ms" ends as soon as the shortened queue does drain, so it oscillates. The
  share of refusals sustains itself: a queue of four refuses 14% at a utilization of 0.9.
- **Coroutines are the project's own, in about 250 lines.** Asio's cancel by resuming with an error, so each
  suspension needs a cancellation path, and its parallel groups are experimental. Not built.
- **A query without a priority still gets one from its timeout.** Otherwise a batch job that omits the field
  would compete with interactive queries.

## Tuning in simulation

`simulation_benchmark` has 21 nodes, 1 ms per query, four clients and the heavy stalls of
`benchmarks/node_faults.py` with one node down. It has no popularity skew, drives or cache replicas. One seed;
the share missed, with a round trip of 3 ms:

| Variant | 2 replicas, 5,000/s | 3 replicas, 11,000/s | The same, 200 clients | 3 replicas, half on two shards, 9,000/s |
| --- | --- | --- | --- | --- |
| The former client's constants | 0.144% | 0.037% | 0.119% | 0.074% |
| **Hedge from 25% of the timeout, not 35%** | 0.143% | 0.029% | 0.114% | 0.055% |
| Also hedge 8% of calls, not 5% | 0.132% | 0.029% | 0.105% | 0.042% |
| Hedge at 45% at the latest, not 65% | 0.136% | 0.029% | 0.103% | 0.048% |
| Ping after 0.7 mean latencies, not 1.5 | 0.134% | 0.026% | 0.105% | 0.050% |
| No suspicion before 30 ms | 0.138% | 0.037% | 0.114% | 0.073% |
| **Remember a slow node for 2 s, not 0.5 s** | 0.140% | 0.037% | 0.098% | 0.055% |

- No constant makes two replicas hold the service level on that network; a third replica does. With a round trip
  of 0.2 ms the first two columns are 0.058% and 0.001%.
- The guess that pings matter at a timeout of 20 ms was wrong: the hedge comes first. They matter for long
  timeouts. Earlier pings would accompany most queries, and the simulation charges no CPU for them.
- The earlier latest hedge raised the misses without a fault, at 16,500 queries/s, from 0.003% to 0.015%.

The longest wait under overload, with the same round trip. Cells are answers/s and their mean in ms:

| Share of the timeout | 23,000/s offered | 60,000/s | 30,000/s, forwarded |
| --- | --- | --- | --- |
| 20% | 20,230, 9.1 | 19,850, 7.7 | 19,610, 10.0 |
| **15%** | 20,100, 8.5 | 19,830, 6.7 | 19,340, 9.2 |
| 10% | 19,480, 7.2 | 19,770, 5.7 | 18,730, 8.3 |

With links that carry 10,500 answers/s and 20,000 offered:

| Variant | Answers/s |
| --- | --- |
| No congestion window | 0 |
| The window | 6,030 |
| A decrease in proportion to the late share, and a faster increase | 6,500 |
| **Also no hedges while the window is limited** | 8,530 |

The guess was that the window oscillated. The loss was hedges, whose answers cross the link even if cancelled.

A unit test found one fault that the simulation had not: scans and queries shared the limit of 1,024 waiting
requests, so the scans of admitted batch queries were refused. They now have separate limits.

## Popular hard queries

On 20 real nodes at a third of their capacity, 0.02% to 0.12% of the queries timed out although the mean was 3 ms,
and the list cache removed nearly all of that. The simulation had shown nothing, because it had no popular query
that is also hard. With those (`hard_queries`, three replicas, a round trip of 0.2 ms):

| Variant | Missed at 9,000/s | Attempts per query | With stalls, at 7,000/s |
| --- | --- | --- | --- |
| As above | 0.121% | 1.034 | 0.141% |
| **A node that responds is hedged only after half of the timeout** | 0.108% | 1.005 | 0.131% |
| It is never hedged | 0.097% | 1.001 | 0.126% |
| **Half, and a query is refused before its reads if its lists cannot finish** | 0.079% | 1.005 | 0.104% |
| That, with the offered work averaged over 300 ms instead of 150 | 0.069% | 1.005 | 0.096% |
| That, with overload from a utilization of 1.2 instead of 1 | 0.068% | 1.005 | 0.095% |
| That, without overload detection | 0.056% | 1.004 | 0.087% |

Never hedging a responsive node raised the misses under stalls from 0.036% to 0.138% at a round trip of 3 ms. The
check before the reads had existed before this design, and dropping it was a mistake. Short bursts are mistaken for
overload, but with 250 ms and 1.1 the test of forwarded queries at 1.3 times the capacity had a mean of 11.5 ms,
so both stayed.

## Slow is not congested

The first congestion window shrank while over 15% of calls used three quarters of their timeout, much as the former
concurrency limit did. On 40 VMs with an index of 4 ms of CPU per query, the cluster answered 3,200 queries/s of
8,000 or 15,600 with its nodes a third busy. That is about what the smallest window allows: such queries are slow at
any load, so it never grew. A simulated round trip of 16 ms reproduced it, with 82% refused.

The window now follows the answer rate times the timeout, so only timeouts shrink it, and it applies only after a
collapse. That simulation refuses under 0.1%. With the saturated links above it answers 7,170/s, or 8,060/s when a
timeout counts twice, against the first rule's 8,530.

## On 20 nodes

Single runs of 5 s with `benchmarks/service_level.py`, against 034a1ee at overlap 2: the 10M preset at 8dc2039 and
`rec` at 330b48b. Both commits also have new shards and a stricter recall promise, so no run isolates this design.

- Under a fourfold overload the mean fell from 11.4 to 7.1 ms at the same rate, and with one node down and heavy
  stalls the goodput rose from 850 to 4,850 queries/s.
- **The goodput of `rec` was 4,900 against 6,900.** The bisection's first run, at 5,230, failed, and the run at 4,900
  missed nothing. Whether that was one bad run or a regression is not known.
- **Overload through gRPC had a mean of 19.7 ms on the preset and 9.5 ms on `rec`.** The first used four generator
  threads and the second eight, and the nodes used 20 to 24 of the 32 cores. The queue was not located.

Hedges away from a failed node were at first exempt from the retry budget. On a loaded machine, a test of that budget
then saw up to 8,900 requests for 5,000 queries. They are now exempt only after half of the timeout.

A lightly loaded client could also leave a healthy node unused for minutes, because an idle node's slowdown decays to
1 and that of the nodes in use can stay below it. Slowdowns under 1.25 now count as equal. In simulation that raises
the misses under stalls, with three replicas and a round trip of 3 ms, from 0.037% to 0.056%.

## Client stalls are not congestion

On 39 VMs with 100M vectors, 330b48b refused 26% of 15,600 queries/s with its nodes 60% busy. The clients' congestion
windows caused 241,996 of the 245,159 refusals. Generators whose VM stalled lost 38% to 84%, and the others 2% to 7%.

A call now measures its local delay: its wait for the client's thread, and how late its timers fire. Above 10% of the
timeout, the call can only increase the window. In `client_stalls`, at round trips of 0.2 and 3 ms:

| Variant | Refused by the client | Answers/s of 8,000 |
| --- | --- | --- |
| Before | 6.1%, 10.2% | 4,890, 3,550 |
| Locally delayed timeouts are ignored | 4.3%, 9.0% | 4,930, 3,540 |
| **Every locally delayed call counts as an answer with zero latency** | 0, 0 | 5,060, 3,590 |

Ignoring timeouts was not enough, because a reply that was read after a stall counted with its whole elapsed time,
which can be many times a shortened timeout. The window stays, since saturated links answer nothing without it;
`network_overload` is unchanged at 7,990 and 7,660 answers/s. The simulation does not reach the VMs' 38% to 84%, and a
stall of the network alone still counts as congestion.

## A minimum queue length

With 3 ms per query, 15% of the timeout is one service time, and nodes on VMs refused about 10% at a utilization of 0.6.
`slow_queries` misses only 0.14% there, because it detects no overload. The first column therefore multiplies the
offered work by 2.2, a temporary change that stands for an overestimated time per byte. Round trips of 0.2 and 3 ms:

| Minimum wait limit, in service times | Missed under false overload | Twofold overload: answers/s | Its mean, ms | Mean of `overload` (1 ms queries) |
| --- | --- | --- | --- | --- |
| 0 | 8.0%, 9.2% | 6,650, 6,560 | 4.9, 7.8 | 3.8, 6.7 |
| **2** | 2.2%, 2.3% | 6,920, 6,840 | 7.5, 10.6 | 3.8, 6.7 |
| 3 | 0.6%, 1.1% | 7,030, 6,930 | 10.3, 13.2 | 4.0, 6.9 |

Two leaves 1 ms queries unchanged and keeps 3 ms queries under 8 ms on the faster network.

**Open:** whether real nodes overestimate the offered work has not been measured.
