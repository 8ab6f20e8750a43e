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
| **3** | **Nice 10** | **75, 40** | 43,000, 46,000 |
| 3 | Nice 10 with a slice of 0.1 ms | 8, 92 | 40,000, 37,000 |
| 3 | Idle | 0, 1 | 43,000, 44,000 |

Idle priority protects the queries best, probably because the scheduler counts such a CPU as free when it wakes a serving thread. I chose it first, and two of the cycles below used it.
But it gets 0.3% of a saturated core, and an unprivileged thread cannot raise its priority, so [writes stayed invisible for seconds](bugs/writes-take-cpu-from-queries.md) beside other processes.
The node uses nice 10, applies one row at a time, and after 0.25 s continues with the next row on the calling thread.

The first version of the pacing also counted the deltas that are only reserved for running compactions. With a standby, it then admitted 1,300 to 2,500 upserts/s.

## The whole cycle

```sh
python -m benchmarks.write_cycle DATASET --directory DIR --row-count 3000000 --goodput 4600 --sample-interval-s 60 \
  --cluster-arguments "--set controller.min_upsert_limit_rows=300000 --set controller.stored_versions=1"
```

| Code | Rows | Until | Missed | Upserts/s | Controller, MiB |
| --- | --- | --- | --- | --- | --- |
| 46fdf73d | 4M | The disk filled after 230 s | 10% before the kill, and 18% after it | 14,000 | 2,000 |
| With the pacing | 3M | Stopped after 720 s | 0.29% until the build was published, 7% in the next minute, and 0.6% afterwards | 3,200 | 2,700 |
| Also [compacting the build first](bugs/build-is-served-beyond-upsert-limit.md) | 3M | The end, after 928 s | 1.06% | 3,234 | 671 |
| Nice 10 instead of idle priority (e16d4e3c) | 3M | The end, after 662 s | 3.0% | 4,534 | 686 |

The goal of 0.1% is missed, and 10 million rows were not run. In the third run, 38% of the misses were in the first 30 s, when the host took 13% of all CPU time and the load generator itself was 25 ms late.
While the workers were down it took 1.5%, and those 90 s missed 0.02%. The 30 s with the kill and the publication missed 4.1% outside the first 5 s. No control separates the host's share.
Four nodes at 2.9 ms for each query are 83% busy, so the cost of the waiting rows probably rules out the goal with two of six nodes gone.

With nice 10, a write takes less wall time, so the pacing admits more of them. Its first two minutes missed 4.8% at 11,000 upserts/s, and the 90 s without workers 0.26%. The host's share was not recorded
in that run. A larger c than 3, and pacing by CPU time, are untried.

The controller's memory was freed segments in about 100 arenas of glibc, each of which kept its own peak. A fixed `M_MMAP_THRESHOLD` returns them.

## The length of the log

`python -m benchmarks.log_length`, in single runs on a busy machine, with 2,000 uncompacted calls. Each entry has the seconds, MB read and peak MiB of the process that does the work.

| Retained calls | `publish` | Node restart | Leader restart | Audit |
| --- | --- | --- | --- | --- |
| 20,000 | 1.1, 47, 79 | 0.9, 51, 121 | 0.4, 1.9, 73 | 4.1, 36, 89 |
| 200,000 | 1.5, 140, 97 | 0.9, 51, 117 | 0.5, 9.2, 87 | 4.0, 36, 87 |

The leader reads the request ids of the last 262,144 calls, and `publish` [compares the export](export-revision-check.md) with a bounded number of older writes. These runs preceded the sampling of further ones.
