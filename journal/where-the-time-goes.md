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

## Queries after the work on speed

Commit "serve: refuse a divided scan whose returned parts cannot finish" against release 0.5.0, each on its own index, in three alternating rounds
on a 32-core Zen 3 VM that ran nothing else. Each round had its own 10,000 queries and seed. **The host disturbed rounds 2 and 3**: the VM's cores
waited 284 and 551 s for it in the two runs of round 2, against 3 and 15 s in round 1, and the CPU time of a query rose up to fourfold. So one
round compares the two, and the phases are from it. These cores are slower than those of the first table, so the two tables do not compare.
The later commit "serve: move no part of a scan to a node beyond its scan time" is not in these runs. [Six trials with it](#later-trials) on Zen 5 missed
0.04% to 0.59%, depending more on the seed than on the rate. In the one that was examined, two of the 60 seconds had 60% of the misses.

**The limit** of the drives is now 9,200 queries/s, at 3.25 MB each. The cores allow 5,400 to 6,200, at the 3.2 to 3.7 ms that a query takes at
saturation, and a closed loop of 640 requests answered **5,320 and 6,040**. Trials of 60 s held the service level at 1,742, and narrowly missed it at **2,600**,
which is 3.5 times below the drives' limit and 2.1 to 2.4 times below the cores'. 0.5.0 missed it at 1,500. The aim was 0.5.0's saturation rate, 5,057, and is missed.

| Queries/s, seconds | 1,011, 15 | | 2,600, 60 | | 3,540, 15 | | 5,057, 15 | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Mean ms | Typical | Slowest | Typical | Slowest | Typical | Slowest | Typical | Slowest |
| **Latency** | **3.57** | **10.50** | **4.45** | **15.03** | **5.66** | **17.48** | **10.11** | **19.37** |
| The generator's delay | 0.06 | 0.07 | 0.06 | 0.10 | 0.05 | 0.08 | 0.08 | 0.13 |
| Queueing before admission | 0.07 | 2.19 | 0.26 | 5.82 | 0.64 | 8.16 | 3.32 | 11.40 |
| Routing | 0.47 | 0.95 | 0.44 | 0.75 | 0.45 | 0.68 | 0.49 | 0.61 |
| Waiting for other nodes' list scores | 0.08 | 0.38 | 0.11 | 0.41 | 0.16 | 0.37 | 0.25 | 0.44 |
| Waiting for the drives | 0.48 | 0.51 | 0.38 | 0.24 | 0.27 | 0.15 | 0.11 | 0.10 |
| Read system calls, and other queries | 1.10 | 2.78 | 1.56 | 2.68 | 1.98 | 2.73 | 2.67 | 2.71 |
| Scans and selection | 0.59 | 1.18 | 0.62 | 0.92 | 0.67 | 0.92 | 0.71 | 0.76 |
| Waiting for other nodes' scans | 0.20 | 1.22 | 0.46 | 1.54 | 0.79 | 1.19 | 1.48 | 1.80 |
| Merge | 0.13 | 0.31 | 0.13 | 0.25 | 0.15 | 0.26 | 0.17 | 0.23 |
| Network, client and earlier attempts | 0.38 | 0.92 | 0.42 | 2.32 | 0.51 | 2.94 | 0.84 | 1.19 |
| Lists | 315 | 1,173 | 363 | 750 | 401 | 671 | 398 | 545 |
| With a second attempt of the client | 0% | 19% | 0% | 78% | 0% | 50% | 5% | 9% |

| Queries/s | 1,011 | 2,600 | 3,540 | 5,057 |
| --- | --- | --- | --- | --- |
| **Missed 20 ms** | 0% | **0.112%** | **0.55%** | **11.7%** |
| The same for 0.5.0 | | 0.157% at 1,500 | 1.52% | 10.1% |
| No answer before the deadline | 0 | 86 | 58 | 940 |
| Refused after routing | 0 | 83 | 201 | 4,729 |
| Refused in the node's queue | 0 | 5 | 31 | 3,158 |
| Median lists of the misses | | 1,005 | 601 | 320 |
| Their median ms on the idle cluster; share over 20 ms there | | 6.5; 16% | 5.1; 0% | 3.4; 0% |
| The nodes' cores: user, kernel, idle | 15%, 8%, 77% | 32%, 18%, 50% | 44%, 23%, 33% | 60%, 32%, 8% |
| Busy share of the median node, p90, busiest | 22%, 25%, 26% | 50%, 54%, 55% | 68%, 73%, 73% | 93%, 94%, 95% |
| Drives busy: mean, busiest | 11%, 14% | 28%, 33% | 39%, 47% | 47%, 53% |
| Control: missed; mean ms | 0 of 3,087; 0.39 | 0 of 25,829; 0.28 | 0 of 10,592; 0.34 | 0 of 15,105; 0.28 |

The wait for the helpers of a divided scan counts among the rows of the local reads.

**Why the last are last, and what stands in the way.**

1. The slowest 1% are now ordinary queries that wait. At 2,600 queries/s they have twice the typical lists and queue for 5.8 ms, while the cores are
   half idle. On the same type of machine they had 1,615 lists at 2,469 queries/s before, and queued for 3.6 ms.
2. The cores bind, and the drives are never much over half busy. A query reads 23% fewer bytes, but involves 2.9 nodes instead of 2.0, and its CPU time
   at 3,540 queries/s fell only from 3.98 to 3.84 ms. At 5,057 the cores are 92% busy, and no scheduling can hold the service level there.
3. A few queries still miss on the idle cluster: 16% of the misses at 2,600, or 0.02% of the requests. In round 3 such queries had 4,096 lists and took 28 to 30 ms.

### Every round

Each cell is the share missed at the rate in parentheses. The rates of the last three rows follow 0.5.0's saturation in that round. The rate of the trial of 60 s
followed the previous round's result, so the disturbance also lowered it. A kill is of the busiest node, and counts from 1 to 7 s after it.

| | 1: 0.5.0 | 1: new | 2: 0.5.0 | 2: new | 3: 0.5.0 | 3: new |
| --- | --- | --- | --- | --- | --- | --- |
| Cores' wait for the host, s | 3 | 15 | 284 | 551 | 33 | 2 |
| Saturation, early and late in the run | 5,057; 5,038 | 6,035; 5,317 | 5,004; 2,730 | 3,445; 2,750 | 2,441; 2,312 | 5,185; 6,329 |
| CPU ms there | 3.8; 3.7 | 3.2; 3.7 | 3.8; 5.4 | 4.5; 6.9 | 7.0; 8.1 | 3.7; 3.1 |
| MB; recall, without skew | 4.20; 0.910 | 3.25; 0.914 | 4.18; 0.910 | 3.21; 0.911 | 4.16; 0.910 | 3.18; 0.912 |
| 60 s | 0.157% (1,500) | 0.112% (2,600) | 1.7% (1,305) | 45% (2,262) | 11% (1,005) | 0.009% (1,742) |
| 15 s at 70% | 1.5% (3,540) | 0.55% | 3.0% (3,503) | 23% | 19% (1,709) | 0.012% |
| 15 s at 100% | 10.1% (5,057) | 11.7% | 7.6% (5,004) | 68% | 35% (2,441) | 0.005% |
| A kill at 80% | 9.1% (4,046) | 2.5% | 44% (4,003) | 71% | 31% (1,953) | 0.034% |

The controls missed nothing, except 15 of 22,673 requests after the trial with 45%. **A control does not detect a slow host**, because it needs little CPU time;
the CPU time per query does.

Two earlier runs on other Zen 3 VMs, with trials of 20 s:

- The commit of the first table against 0.5.0 had the same bytes and recall. In the one undisturbed round they saturated at 4,950 and 4,938, and missed 0.17% and 0.18%
  at 1,728 queries/s. So the timers and the fixes since 0.5.0 cost nothing measurable.
- The first version of the [divided scans](divided-scans.md), which planned queries on arrival, missed 16% to 24% at 4,900 queries/s, mostly by timeouts. Its
  queueing was 0.02 ms and the row of other queries 7 ms, which showed that admission no longer shed load. That rule was removed.

### Later trials

On an idle Zen 5 VM, 56b43d33 held the service level in two of six trials of 60 s, each with its own seed and no control. Its index is from before the
[smaller margins of large queries](outlier-margins.md). The trials at 3,600 queries/s alternated with e8b30535, whose nodes and lists work as those of 0.5.0.

| Queries/s | Missed | Mean ms | e8b30535: missed; mean ms |
| --- | --- | --- | --- |
| 3,600 | 0.59%, 0.078%, 0.12% | 4.8 to 5.6 | 0.61%, 0.54%, 0.39%; 6.2 to 6.4 |
| 2,800 | 0.15%, 0.12%, 0.043% | 4.3 to 4.5 | Not run |

Three undisturbed rounds of 40f3984d on Zen 3 followed, in which the cores waited under 3 s for the host in each run. The two commits got different seeds, and bold trials missed the service level.

| Each round | 40f3984d | 0.5.0 |
| --- | --- | --- |
| Missed in 60 s at 1,500/s | 0.028%, 0.022%, 0.029% | 0.042%, **0.13%**, 0.085% |
| At 2,300/s | 0.043%, **0.17%**, 0.071% | **0.24%, 0.38%, 0.30%** |
| At 3,100/s | **0.17%, 0.17%, 0.15%** | **1.1%, 0.93%, 0.95%** |
| Mean ms at 2,300/s | 4.3 to 4.5 | 5.4 to 5.7 |
| MB per query at 2,300/s | 3.2 to 3.3 | 4.3 to 4.5 |
| Mean recall of 500 queries | 0.916, 0.905, 0.906 | 0.908, 0.909, 0.916 |
| Saturation with 640 requests in flight, queries/s | 5,445, 5,534, 5,289 | 5,237, 4,876, 5,063 |
| CPU ms at saturation | 3.5 to 3.6 | 3.5 to 3.9 |

[The manual](../docs/benchmarks.md#20-nodes) has three more, of d42d8934. Both confirm the first table:
a query takes about 3.6 ms of CPU time at every rate, so 20 cores saturate at about 5,400 queries/s, and the aim of 5,060 would need the service level at 94% utilization.
At 3,100 queries/s the misses fell sixfold against 0.5.0, but stay above 0.1%. The goodput of 2,300 is 2.3 times below the cores' limit, and 4 times below the drives'.

### The build after it

The build shared the VM with that of 0.5.0 throughout, so its times are not those of an idle machine. It had 32 workers, which computed for 59% of the time,
waited in a task for 29%, and had no task for 12%.

| Stage | 50%, s | 90%, s | Last, s | CPU s | CPU s of 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| `assign` | 19 | 20 | 20 | 412 | 380 |
| `search` | 20 | 21 | 23 | 418 | 399 |
| `cluster` | 59 | 61 | 62 | 1,276 | 1,040 |
| `trial` | 388 | 402 | 419 | 8,213 | 6,498 |
| `spill` | 145 | 152 | 155 | 3,084 | 2,845 |
| `pack` | 19 | 19 | 20 | 464 | 352 |
| `measure` | 77 | 84 | 86 | 1,792 | 1,632 |
| **All**, with the smaller stages | 772 | 823 | 861 | 16,302 | 13,750 |

It took 19% more CPU time, most of it in `trial`. More copies are the likely cause, but the two builds also met different contention. Alone on such a VM, the earlier
build took 727 s and 10,690 CPU s with 16 workers, which computed for 92% of the time.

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

## The build before the work on speed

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
