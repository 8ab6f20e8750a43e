# Queries were refused below saturation

**Found by** an independent tester of request histories, and again by a tester of the first fix (both models).

**Symptom.** At 0.65 of the saturation rate S, a client with 5 ms timeouts got 1.5% to 4.7% of the queries of one with 20 ms
refused. Interactive traffic of 0.05 S halved the capacity for batch queries, and got up to 13% of them refused at 0.65 S.

**Causes.** All interactive queries shared one credit, which each spent by its wait as a share of its own timeout. Beside
interactive traffic, a batch request started only behind 0.5 ms of work, which is one at a time. The thread then idled while
that request waited for the drives or for another node.

**Fixes.**

- Timeouts share a credit only within a factor of 1.26. A query spends the credits of longer timeouts by its wait as a share
  of theirs. The first fix had powers of two, so 9 ms still emptied the credit of 15 ms.
- A batch request [starts when earlier reads complete](admission-lost-wakeup.md).
- A thread with no event to handle starts a waiting batch request instead of sleeping, up to the usual 16 ms of work.

**Result.** Four cores of a busy VM whose host took up to 14% of them, with memory-backed drives.

| Setup | Load | Result |
| --- | --- | --- |
| Two nodes on their own cores | 0.3 S with 20 ms, beside 0.4 S with 2, 3, 5, 5 and 10 ms (powers of two) | 0 of 27,005 refused |
| Two nodes on shared cores | 0.3 S beside 0.35 S with 5 ms; with 20 ms | 0.23% refused; 0.76% |
| Three nodes on their own cores | A closed loop beside 0.05 S | 0.88 and 0.87 S; before the last fix 0.83 and 0.72 S |
| Four nodes and the clients on four cores | 0.65 S with 0.5 s, beside 0.05 to 0.08 S | 0 refused in four runs, 0.01% and 0.8% in two |
| The same without the last fix | | 0 in six runs, 8% and 27% in two |

**What remains** is a lack of CPU time. Where nodes and clients share cores, a query costs 25% to 35% more beside interactive
traffic than in a closed loop, and 0.72 S beside 0.08 S had 0%, 0%, 3% and 11% refused. Raising the limit to 4 or 16 ms for
requests that had waited for an eighth of their timeout was built and rejected. It still refused up to 9% and 0.7% there, and
in a batch overload on separate cores it raised the mean latency of interactive queries from 5 ms to 6.5 and 7.3.

**Cost.** On shared cores, the batch work that now runs takes CPU time from other nodes: interactive queries missed 3% to 11%
instead of 2% to 4%. On separate cores they take 0.4 ms longer. These are the overload checks on `rec`, with three
memory-backed reference nodes on one core each and a goodput of 2,250 queries/s. The releases alternated, on one index.

| | 0.3.0 | With the fixes |
| --- | --- | --- |
| `benchmarks.overload`, 4x for 10 s: answers as a multiple of the goodput | 1.79, 2.13, 1.92 | 2.13, 2.10, 2.01 |
| Mean ms | 5.0, 5.9, 4.7 | 5.9, 6.0, 4.7 |
| Recall | 0.912 | 0.912 |
| Recovery, s | 0.05, 0.05, 0.05 | 0, 0.05, 0 |
| `benchmarks.service_level`, 5 s, on a busier machine: closed loop, queries/s | 3,395, 3,482, 3,429 | 3,269, 3,778, 3,422 |
| 4x: answers/s | 3,168, 3,389, 3,053 | 3,655, 3,032, 3,254 |
| Recovery, s | 0, 0.3, 1.0 | 1.0, 0.4, 0.6 |
| 2x through gRPC: answers/s | 2,921, 3,133, 3,104 | 3,113, 3,068, 3,636 |
| Recovery, s | 0.1, 0.1, 0.25 | 0.9, 0.05, 0.05 |
| A batch job on the same index, queries/s | 1,549, 1,498, 1,602 | 2,222, 2,479, 2,889 |
| On a small one | 2,004, 2,159, 2,102 | 3,607, 3,558, 5,150 |
| Interactive queries beside either: mean ms; missed | 2.6 to 2.7; 0.6% in one run | 2.9 to 3.2; none |

**Tests.** In `AdmissionQueueTest`, `ShortTimeoutsDoNotShortenTheQueueForLongerOnes` and
`TimeoutsWithinAFactorOfTwoDoNotShareTheirCredit`; `QueryPathTest.StartsABatchQueryWhileInteractiveQueriesWaitForTheDrives`.
