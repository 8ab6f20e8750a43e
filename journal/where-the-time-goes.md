# Where the time goes

The main job is 10 million `tower` rows on 20 memory-backed reference nodes in three zones, each on its own core. That is far below the
brief's proportions: a node has 0.5 million vectors instead of 5 billion. The index has `--k-range 1000:3000 --max-excluded-ids 1000` and
200,000 logged queries, the list cache and the audit are off, and the queries are rows from 1,000,000 on, which nothing was tuned on.

## How it is measured

Each answer has the time of its phases on its coordinator (`SearchPhase` in `search.proto`), and `bench --request-log` writes them. The
phases add up to the coordinator's time, and *network* is the rest of the latency.

Reads and scans overlap, so no pair of timestamps separates them. The thread's CPU clock does: during a query's local reads, the time in
which the thread did not run is the wait for the drives. Of the time in which it ran, every 13th list is timed as the query's own scan. The
remainder is the read system calls, which copy from tmpfs, and the work of other queries. A refusal has no phases, so the driver groups
refusals by message and repeats a sample of the missed requests on the idle cluster.

```sh
python -m benchmarks.service_level DATASET --directory /dev/shm/cluster --threads 6 --scenarios cost fixed_rates
```

## Queries before the work on speed

Commit "serve: report the phase times of each answer", on a 32-core Zen 5 VM where other work ran at a lower priority. Each column is one trial
of 20 s. A closed loop of 1,280 requests answered **6,520 queries/s**, with the drives 84% busy.

**The limit** is the drives' bandwidth: 240 drives of 125 MB/s deliver 30 GB/s, or **7,000 queries/s** at 4.3 MB each. The cores would
allow 7,100 at the 2.8 ms that a query takes at saturation. The service level held at 1,300 and not at 3,260, which is 2.1 to 5.4 times
below the limit. One node's drives need 2.2 ms for a typical query's 411 lists of 8 KiB, and 12.7 ms for 2,334.

Mean ms of the typical answers (45th to 55th percentile), and of the slowest 1% of the answers:

| Share of saturation, queries/s | 20%, 1,304 | | 50%, 3,261 | | 70%, 4,565 | |
| --- | --- | --- | --- | --- | --- | --- |
| | Typical | Slowest | Typical | Slowest | Typical | Slowest |
| **Latency** | **3.95** | **15.17** | **5.42** | **17.46** | **6.68** | **18.16** |
| The generator's delay | 0.05 | 0.04 | 0.05 | 0.12 | 0.04 | 0.04 |
| Queueing before admission | 0.08 | 0.70 | 0.43 | 3.62 | 0.80 | 4.52 |
| Routing | 0.36 | 0.87 | 0.36 | 0.68 | 0.32 | 0.56 |
| Waiting for other nodes' list scores | 0.06 | 0.27 | 0.10 | 0.35 | 0.11 | 0.31 |
| Waiting for the drives | 0.99 | 2.75 | 0.74 | 1.28 | 0.78 | 1.23 |
| Read system calls, and other queries | 1.37 | 4.98 | 2.27 | 5.32 | 2.88 | 5.79 |
| Scans and selection | 0.39 | 1.50 | 0.44 | 1.15 | 0.42 | 0.90 |
| Waiting for other nodes' scans | 0.21 | 3.10 | 0.52 | 2.79 | 0.85 | 3.43 |
| Merge | 0.07 | 0.17 | 0.07 | 0.13 | 0.07 | 0.10 |
| Network, client and earlier attempts | 0.37 | 0.80 | 0.43 | 2.03 | 0.41 | 1.29 |
| Lists | 411 | 2,334 | 466 | 1,579 | 485 | 1,346 |
| With a second attempt of the client | 0% | 99% | 0% | 66% | 1% | 34% |

| | 20% | 50% | 70% |
| --- | --- | --- | --- |
| **Missed 20 ms** (0.1% is allowed) | 0.046% | **0.42%** | **1.11%** |
| No answer before the deadline | 10 | 167 | 257 |
| Refused after routing, because its lists did not fit behind earlier work | 2 | 92 | 692 |
| Refused in the node's queue | 0 | 12 | 62 |
| Median lists of the misses | 3,682 | 2,048 | 1,577 |
| Their median ms on the idle cluster; share over 20 ms there | 20.2; 67% | 11.7; 8% | 8.2; 4% |
| The nodes' cores: user, kernel, idle | 13%, 11%, 76% | 31%, 25%, 44% | 37%, 32%, 31% |
| Busy share of the median node, p90, busiest | 25%, 26%, 28% | 57%, 61%, 63% | 70%, 76%, 78% |
| Drives busy: mean, busiest | 19%, 22% | 47%, 53% | 64%, 71% |
| Control of 6 s: missed; mean ms | 0 of 7,849; 0.46 | 0 of 19,618; 0.31 | 0 of 27,390; 0.27 |

**Why the last were last.** They had more work; no node was slower, and the control missed nothing.

1. The misses are large queries at every load, with three to nine times the typical lists. At 20%, most miss even alone. At 70%, nearly all
   would finish alone, and are refused because one node has no room for them, while the cores are a third idle.
2. The client repeats a query after 55% of its timeout, so nearly every very large query runs twice at low load. The small network share shows that
   the first attempt still answers.
3. The slowest answers wait 3 ms for another node after their own scans, at any load.
4. Scanning is a tenth of a query's latency and an eighth of its CPU time. The reads cost the core three times as much, so only fewer bytes
   lower the CPU time much. Drives and cores saturate at the same rate.

## The build

Commit e8b30535, with 30 workers of one thread on the same VM, beside compilers. It took **387 s** and 7,170 CPU s, and the nodes loaded it in 5 s.
Those CPU seconds need 239 s on 30 cores, which is the limit for this algorithm. The figures are from the controller's and the workers' logs.
Repeated stages are summed. The three times are when half, 90% and all of the workers that had a task had finished their last one.

| Stage | Runs, tasks | 50%, s | 90%, s | Last, s | CPU s | Computing | In a task, not running | Without a task |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `pin` | 1, 1 | 4.4 | 4.4 | 4.4 | 8 | 6% | 0% | 94% |
| `scan` | 1, 611 | 1.6 | 1.7 | 1.7 | 14 | 28% | 64% | 8% |
| `shuffle` | 2, 1,499 | 6.5 | 6.5 | 6.5 | 30 | 15% | 74% | 11% |
| `train` | 1, 26 | 0.7 | 0.8 | 2.4 | 18 | 26% | 2% | 73% |
| `assign` | 1, 613 | 15.7 | 15.7 | 15.8 | 137 | 29% | 69% | 2% |
| `store-rows` | 1, 250 | 2.0 | 2.1 | 2.1 | 16 | 26% | 67% | 7% |
| `search` | 1, 250 | 6.2 | 6.5 | 7.3 | 181 | 83% | 2% | 15% |
| `size-lists` | 1, 250 | 3.2 | 3.3 | 3.4 | 81 | 79% | 12% | 9% |
| `cluster` | 1, 250 | 19.1 | 19.9 | 20.1 | 519 | 86% | 9% | 5% |
| `price` | 13, 3,250 | 10.3 | 10.5 | 11.4 | 155 | 45% | 35% | 19% |
| `trial` | 12, 3,000 | 111.0 | 116.6 | 123.8 | 3,207 | 86% | 3% | 11% |
| `spill` | 1, 250 | 52.8 | 55.6 | 60.5 | 1,340 | 74% | 13% | 13% |
| `pack` | 1, 314 | 18.1 | 18.3 | 18.6 | 301 | 54% | 42% | 4% |
| `verify` | 1, 316 | 7.5 | 7.5 | 7.5 | 90 | 40% | 58% | 2% |
| `shard` | 1, 316 | 1.0 | 1.2 | 8.6 | 14 | 6% | 6% | 88% |
| `measure` | 4, 504 | 72.7 | 77.5 | 80.4 | 1,041 | 43% | 44% | 13% |
| `calibrate` | 4, 8 | 0.2 | 12.1 | 12.1 | 11 | 3% | 0% | 97% |
| **All** | 48, 11,709 | 333 | 360 | 387 | 7,165 | 62% | 22% | 17% |

The shares are of the whole stage. A task that does not run waits for the store's disk or for a core; the logs do not separate these. No task was
repeated, and the long tails add up to 26 s. They are larger tasks: the longest of `spill` took 14.2 s against a median of 6.2, and one task of `shard`
8.4 s. The workers mostly compute, and `trial` and `spill` are 63% of that.
