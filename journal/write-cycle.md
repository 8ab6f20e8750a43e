# A day's cycle in one run

**Question.** Do queries keep their service level while 10 million rows are replaced as fast as writes are accepted, beside a build
from an export, a drain, a killed node and an outage of the workers? It needs 32 cores that nothing else uses for about an hour, so it runs on a
separate machine.

That machine had 24 GB of disk, which 4 million rows filled, so the runs have 3 or 4 million `tower` rows, with `controller.min_upsert_limit_rows` scaled to a tenth of
them. Six nodes have two cores each, and get 2,300 queries/s, half of the goodput that a trial of 10 s found at 4 million rows. The host took 3% to 7% of the busy time.

## Where the CPU time goes

| State of 3 million rows | CPU ms for each query | Nodes for each query | Missed |
| --- | --- | --- | --- |
| No writes | 1.6 | 1.3 | 0% |
| 10% upserted, none arriving | 2.8 | 2.1 | 0.03% |
| 20% upserted | 3.1 | 2.1 | 0% |
| 10% upserted, and 30,000 upserts/s | 5.3 | 2.1 | 11% |

The first tenth costs most, so an earlier compaction would not help. Of that cost, scoring the centroids of the cells and looking up hidden ids each take a seventh, and no
other function over a sixteenth. Half of the goodput thus keeps the nodes 55% busy before any write is applied.

## Giving way to queries

Calls of 2,000 upserts and of 2,000 updates alternate for 10 s, as fast as they are accepted, after 300,000 upserts. Each figure is one run of 22,833 queries. With a share u of the CPUs
for queries, the leader leaves c (u / (1 - u))² times the time of a write before the next one, and at most five times.

| c | Priority of the thread that applies them | Missed queries | Upserts/s |
| --- | --- | --- | --- |
| 0 | Normal | 2,601 | 58,000 |
| 1 | Normal | 751 | 42,000 |
| 1 | Nice 10 | 234 | 35,000 |
| 1 | Idle | 241 | 24,000 |
| 3 | Normal | 263 | 37,000 |
| 3 | Nice 10 | 75, 40 | 43,000, 46,000 |
| 3 | Nice 10 with a slice of 0.1 ms | 8, 92 | 40,000, 37,000 |
| **3** | **Idle** | **0, 1** | 43,000, 44,000 |

I expected nice 10 to suffice, and preferred it because it cannot starve. The scheduler probably counts only a CPU with idle-priority work as free when it wakes a serving thread.
An idle thread gets 0.3% of a saturated core, and an unprivileged one cannot raise its priority, so the node would become stale. It therefore applies one row at a time, and
after 0.25 s the calling thread continues with the next row.

The first version of the pacing also counted the deltas that are only reserved for running compactions. With a standby, it then admitted 1,300 to 2,500 upserts/s.
