# The figures of release 0.2.0

Unless a row says otherwise: an index built with `--k-range 1000:3000` and default settings, the list
cache off, unseen queries, k uniform in 1,000 to 3,000, and mean recall of at least 0.90. CPU time is
user plus system time of the node processes. MB is 10^6 bytes. [benchmarks/](../benchmarks/README.md)
describes `sift` (10.8M × 128) and `text` (2.15M × 64). [recall.md](../docs/internals/calibration.md) and
[building.md](../docs/internals/build-pipeline.md) have the figures for recall and for builds.

**Goodput** is the highest answered rate that holds the service level for 60 s: a mean of at most 8 ms,
and 99.9% of requests answered within 20 ms. Load is open-loop and Poisson, popularity is Zipf(0.9),
reshuffled every second, and latency counts from the scheduled send time. A **reference node** is one
core and 12 drive files, each limited to 125 MB/s and 26,000 reads/s.

All machines are AMD EPYC VMs on shared hosts. Counts repeat within a few percent, but the CPU
time of one command varied by up to 1.6x from minute to minute, so compare times only within a table.

## One reference node

An otherwise idle 32-core Zen 3 VM, which has AVX2 but no AVX-512. The node is pinned to one core, and its
drive files are on the VM's disk. The kernel may handle the disk's interrupts on another core. Each figure
is from three runs, which alternated with runs of release 0.1.0 on its own index.

```sh
measure() { ./run exec python -m benchmarks.measure_node "$@" --data-directory data --directory DIR; }
measure build
measure cost
measure rates --rates sift:200 sift:250 text:800 text:900 --duration-s 60
measure rates --rates sift:{100,200,300,400,500} text:{400,700,1000,1300,1600}  # the plot
measure threads  # for "Threads, nodes, instruction sets and front ends"
```

| Cost per query | Queries/s | MB read | Reads | CPU ms | Mean recall | 0.1.0: MB, reads, CPU ms |
| --- | --- | --- | --- | --- | --- | --- |
| `sift`, k = 1,000 | 450 | 1.76 | 120 | 1.49 to 1.81 | 0.906 | 1.87, 118, 1.41 to 1.65 |
| `sift`, k = 3,000 | 280 | 2.83 | 185 | 2.40 to 2.57 | 0.902 | 3.03, 183, 2.18 to 2.58 |
| `text`, k = 1,000 | 1,000 | 0.45 | 43 | 0.59 to 0.61 | 0.903 | 0.46, 42, 0.53 to 0.67 |
| `text`, k = 3,000 | 700 | 0.81 | 74 | 0.94 to 1.07 | 0.903 | 0.89, 74, 0.91 to 1.05 |

| Runs of 60 s | Queries/s | Mean ms | % refused in each run | Service level held | 0.1.0: % refused |
| --- | --- | --- | --- | --- | --- |
| `sift` | **200** | 4.2 to 4.5 | 0.025, 0.008, 0.042 | 3 of 3 | 0.042, 0.084, 0.059 |
| | 250 | 4.8 to 5.0 | 0.067, 0.107, 0.094 | 2 of 3 | 0.31, 0.32, 0.31 |
| `text` | **800** | 2.2 to 2.5 | 0, 0, 0 | 3 of 3 | 0.075, 0, 0.025 |
| | 900 | 2.6 to 2.7 | 0, 0.024, 0 | 3 of 3 | 0.16, 0.26, 0.60 |

| Saturation | Queries/s | Core busy | Drives busy | 0.1.0: queries/s |
| --- | --- | --- | --- | --- |
| `sift` | 595 to 610 | 94% to 98% | 90% to 92% | 520 to 571 |
| `text` | 1,466 to 1,690 | 95% to 100% | 62% to 71% | 1,430 to 1,596 |

A query reads 2% to 9% fewer bytes than in 0.1.0, `sift` saturates 15% higher, and fewer queries are refused at
the higher rates. The ranges of CPU time overlap. On two other VMs, `text` held 800 queries/s in 5 of 6 runs and
900 in 2 of 6. In an earlier profile, the CPU time at saturation on
`sift` was 1.3 times the sum of its stages' limits; [journal/node-roofline.md](../journal/node-roofline.md)
has the stages.

![Latency against throughput](latency-0.2.0.png)

Each small point is one run of 5 s; the lines and labels are medians of three. Queries that would exceed
20 ms are refused, so the p99.9 of the answers levels off there. On `sift` the limit is the hardest
queries, which read three times the mean.

## Against other systems

A 32-core Zen 5 VM under heavy other load. Every system is pinned to the same 6 cores and reads the same
disk with direct I/O; ranges are over three alternating rounds. flashvec shares those cores with its load
generator (`bench --saturate --zipf 0 --threads 2 --concurrency 12`), has no drive limits, and has an index
that reads 6% more bytes of `sift` than the one above. The others use 6 threads and show their best tuned
setting at mean recall 0.90, without network or serialization. Cells are k = 1,000 / k = 3,000.

| Data | System | Queries/s | CPU ms per query |
| --- | --- | --- | --- |
| `sift` | **flashvec**, 6 threads | 520-620 / 282-383 | 3.8-4.4 / 6.4-7.3 |
| | SPANN (SPTAG 4ecf249) | 123-128 / 65-72 | 23-25 / 44-47 |
| | **flashvec**, 2 threads | 576-618 / 304-381 | 2.4-2.6 / 3.5-4.1 |
| | Faiss 1.16 `HNSW24,SQ8`, in RAM | 750-927 / 316-388 | 6.3-7.5 / 14.8-18.3 |
| | Faiss IVF-PQ fast-scan with refinement, in RAM | 1,474-1,538 / 782-881 | 3.2-3.4 / 5.8-6.6 |
| `text` | **flashvec**, 6 threads | 1,598-2,237 / 999-1,114 | 1.1-1.5 / 2.3-2.5 |
| | SPANN | 209-250 / 125-131 | 10.1-10.4 / 23-25 |
| | **flashvec**, 2 threads | 1,731-1,961 / 1,168-1,191 | 0.8-1.0 / 1.4-1.5 |
| | Faiss HNSW, in RAM | 2,409-3,210 / 871-1,223 | 1.8-2.3 / 4.7-6.0 |

Each peer alternated with the flashvec row above it. flashvec answers 4.1 to 9.3 times as many queries as
SPANN; the disk, at about 75,000 reads/s, limits both. With the two threads that saturate this disk, it
answers 2.2 to 5.2 times as many queries per CPU-second as HNSW, and uses less CPU than IVF-PQ. Six
threads contend for the kernel's lock on the disk's single queue: at k = 1,000 they reach only 1.3 to 1.8
times HNSW, and on `sift` they use more CPU than IVF-PQ.

## Threads, nodes, instruction sets and front ends

Three runs each, in a closed loop unless a rate is given, without drive limits. The first three rows are
from the idle VM with memory-backed drives, the others from the loaded one.

| Comparison | `sift` | `text` |
| --- | --- | --- |
| One thread, queries/s | 602 to 678 | 1,819 to 1,943 |
| 16 threads, as a share of 16 × the adjacent one-thread run | 0.77, 0.79, 0.74 | 0.85, 0.70, 0.81 |
| gRPC, as a share of the native rate | 0.90, 0.87, 0.85 | 0.74, 0.64, 0.75 |
| AVX2 (`FLASHVEC_SIMD_TARGET=AVX2`), as a share of the adjacent AVX-512 run, on disk | 1.06, 1.15, 0.97 | 0.97, 1.10, 1.13 |
| CPU per query on 8 nodes at 2,000 queries/s, against one shard at 250 per replica, memory-backed | 0.98x, 0.96x, 1.17x | |

The 16 threads keep 15.2 to 15.9 cores busy, but each core is slower: 16 independent copies of
`scan_benchmark` reach 0.81 on the same VM. The two instruction sets differ by less than the noise; the
checksum uses AVX-512 in both. gRPC adds 0.2 to 0.3 ms of CPU to a query, and about 0.1 ms to a refusal.
A node with one core that is offered 9,000 gRPC calls/s therefore answers almost none, and after 14,000 it needs
up to 2 s to recover. The native protocol keeps its throughput at those rates.

| Generated data, one memory-backed thread | MB read | CPU ms |
| --- | --- | --- |
| 600,000 × 64, inner product | 0.53 | 0.43 to 0.63 |
| The same at k = 10 | 0.07 | 0.10 to 0.12 |
| 100,000 × 384, cosine | 1.72 | 1.04 to 1.37 |

## Failures, overload and version switches

Ten four-core VMs, each a reference node; the round trip is about 2.4 ms. The index has 4M generated
vectors in 10 shards (`--shard-overlap 4 --skipped-share 0.02`), and 87% of the queries use one node.
In trials of 10 s the goodput was **8,000 queries/s with 2 replicas and 9,000 with 3**. Every run uses the
20 ms deadline and, unless stated, 70% of that rate. A miss is a refusal or a late answer.

These scripts measure the same periods with one load generator. The fault and version tables combine the
request logs of four.

```sh
python -m benchmarks.node_failure items --queries q.fbin --goodput 8000 --fault-time UNIX_TIME
python -m benchmarks.overload items --queries q.fbin --query-count 20000 --groundtruth gt.bin --goodput 8000
python -m benchmarks.version_switch items 1 2 3 --queries q.fbin --goodput 8000 --max-load-s 120
```

A VM is *slow* while its host steals 20% to 40% of its serving core. Each value is one fault, of another node.

| Fault of one node | Replicas | Slow VM | Missed in the next 10 s, %; the goal is 0.1 |
| --- | --- | --- | --- |
| SIGSTOP | 2 | None | 0.061, 0.068, **0.105**, **0.16** |
| | 2 | A node | **0.12, 0.20, 0.37, 2.9, 5.5, 7.5** |
| | 3 | None | 0.067, 0.073, **0.32** |
| | 3 | A load generator | **0.69 to 7.1** in seven faults. The other three generators: 0 to 0.036 in five, **0.22** in two |
| | 3, list cache on | None | 0, 0, 0.010, **0.32** |
| | 3, list cache on | A node | 0.008, 0.030, 0.046, 0.059, 0.083, **0.21** |
| | 3, second cluster | None | 0, 0.013, 0.039, 0.047, 0.048, 0.055, **0.16, 0.41, 0.68, 2.0** |
| SIGKILL | 3 | None | 0.011, 0.019, 0.051, **0.109** |
| | 3, second cluster | None | 0.013, 0.023, 0.063 |

The second cluster, on other VMs of the same size, had a goodput of 8,000 queries/s with 3 replicas. With 2, it held
no rate down to 4,000.

The mean stayed under 7.5 ms in every fault. **With 2 replicas the goal is missed**, slightly on quiet hosts
and by far if the failed node's neighbor is slow, because a shard with one replica cannot be hedged. **With 3 it is
met by 6 of 7 kills and by 16 of the 23 pauses without a slow generator.**
[journal/failure-detection.md](../journal/failure-detection.md) has every series.

Eight two-core VMs with 2 replicas, at 70% of their goodput of 3,967 queries/s:

| Fault of one node | Missed in the next 10 s, % |
| --- | --- |
| SIGSTOP | 0, 0.004, 0.007, 0.007, **0.28**, **0.53** |
| SIGKILL | 0, 0.004, 0.007, 0.03, 0.04, **0.18** |
| Cut off from the other nodes, not from clients | 0, 0.004, 0.007 |
| Disk limited to 50 operations/s | 0, 0, 0.004 |

| Ten nodes with 3 replicas, offered 4x the goodput for 10 s by seven generators | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Answered within 20 ms, as a multiple of the goodput | 1.29 | 1.21 | 1.34 |
| Mean recall of those answers, worst generator | 0.902 | 0.902 | 0.903 |
| Recovery, worst of six generators | 0.85 s | 0.55 s | 0.35 s |
| Recovery of the seventh | **Not within 5 s** | **3.75 s** | 0.35 s |
| Missed from 1 to 5 s after the overload | 0.06% | 0.04% | 0.04% |

Recovery ends when 200 ms begin without a miss and with a mean latency of at most 1.2 times the earlier one,
so a generator whose own VM has become slower does not reach it.

Each publication below is compared with the period before it. Cells are that period, then the publication.
The goal is at most 20% more at p99.9, and no more misses.

| Replicas, MB per node from one S3 server | Load time | Missed, % | p99, ms | p99.9, ms |
| --- | --- | --- | --- | --- |
| 3, 983 | 109 s | 0.002, 0.003 | 9.5, 11.6 | 12.3, 15.6 (**+27%**) |
| | 108 s | 0.057, 0.066 | 13.8, 13.9 | 18.6, 18.9 (+2%) |
| 2, 655, one slow node | 86 s | 0.38, 0.25 | 16.5, 15.8 | Refused in both |
| | 65 s | 0.16, **0.28** | 15.2, 15.8 | Refused in both |

The download shares each VM's network tunnel with the queries. In the first row, one node's steal also rose from
1% to 13%. [journal/publication.md](../journal/publication.md) has runs on two-core VMs and on one node.

### Mixed timeouts

`bench --rate R --timeout-ms 20` beside `bench --saturate --timeout-ms 2000`, with TLS. Three runs of 4 or 5 s on
generated vectors.

| Nodes | R | 20 ms queries late or refused | Batch queries/s |
| --- | --- | --- | --- |
| One thread on a loaded machine, 50,000 cached vectors, k = 2,000 | 200 | 0% | 3,300 to 4,900 |
| Eight four-core VMs with two threads, 200,000 vectors, a 16 MiB list cache | 800 | **10% to 17%**; at most 0.05% without the batch | 16,600 to 17,700 |

Offered 14,000 queries/s, that one thread answered 2,800 to 3,800 per second with a 20 ms timeout, 2,900 to 4,400
with 100 ms, and 3,400 to 5,300 with 2 s.

## 40 machines

40 two-core VMs, each a reference node, with **one node down** and 2 replicas. The index has 100M
vectors of the generated 64-d preset, in 40 shards with `--shard-overlap 6 --skipped-share 0.02`, which
is 6.3 GB per node. Recall is scored in each run, against exact neighbors of 2,000 unseen queries.
Four or eight machines ran `bench` with a deadline of 20 ms, and `bench-merge` combined their runs.

These VMs limit the result in three ways; [journal/network-floor.md](../journal/network-floor.md) has the
measurements.

- **The round trip** is 2.4 ms, and 13 ms at p99.9, through tunnels that use the VMs' own cores.
- **Their hosts steal CPU time**, from a changing fifth of them. These are the quietest 40 of 56, and the
  load generators were also chosen among the quieter VMs.
- **A VM's disk** does about 50,000 reads/s, a sixth of the 12 reference drives that it holds. The target of
  15,600 queries/s needs 50,000. So the table also has runs with the drive files in memory, under the
  same reference limits.

| Data and drive files | Offered/s | Seconds | Late or refused | Mean ms | p99 ms | CPU ms | Recall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Preset, disk | 1,000 | 60 | 0.65% | 6.2 | 16.1 | 3.0 | 0.907 |
| | 2,000 | 60 | 0.18% | 6.0 | 14.9 | 2.5 | 0.907 |
| | 4,000 | 60 | 0.43% | 6.1 | 15.8 | 2.2 | 0.907 |
| | 8,000 | 10 | 1.4% | 7.1 | 17.8 | 2.0 | 0.906 |
| | 15,600 | 10 | 14% | 10.1 | 19.5 | 1.9 | 0.909 |
| Preset, disk, 3 replicas | 4,000 | 60 | 0.42% | 6.2 | 15.9 | 2.2 | 0.908 |
| Preset, memory | **6,100** | 60 | **0.093%** | 5.3 | 13.3 | 1.6 | 0.908 |
| | 8,000 | 60 | 0.103% | 5.5 | 13.7 | 1.6 | 0.907 |
| | 10,000 | 60 | 0.19% | 5.7 | 14.5 | 1.5 | 0.908 |
| | 15,700 | 60 | 1.4% | 7.0 | 17.8 | 1.4 | 0.907 |
| | 20,000 | 10 | 4.1% | 8.0 | 19.0 | 1.4 | 0.908 |
| `text`, disk | 4,000 | 60 | 0.15% | 6.0 | 15.1 | 1.8 | 0.906 |
| | 15,600 | 12 | 12% | 8.7 | 19.4 | 1.5 | 0.906 |
| `text`, memory | 4,000 | 60 | 1.1% | 6.1 | 16.7 | 1.6 | 0.906 |
| | 8,000 | 60 | 0.53% | 6.1 | 16.2 | 1.3 | 0.906 |
| | 15,600 | 10 | 2.1% | 7.0 | 18.0 | 1.2 | 0.906 |

**The target of 15,600 queries/s is missed. On the VMs' disks the goodput is 0**: no rate that was tried,
down to 1,000 queries/s, kept 99.9% within 20 ms. **With the drive files in memory it is 6,100.** There,
15,700 queries/s hold the mean with the serving threads 55% busy, and only the tail fails. Each row is one
run; at other minutes, 8,000 queries/s missed 2.4% on disk and 0.26% in memory, and 15,600 in memory 0.9%.
No run of `text` held the service level.

| Three alternating runs of 12 s, preset on disk, 2,000 queries/s | Late or refused | Mean ms | CPU ms | Nodes per query |
| --- | --- | --- | --- | --- |
| Version 0.1.0 | 9.3% to 17.6% | 12.4 to 13.0 | 5.3 to 6.0 | 7.1 |
| This version | 0.11% to 0.16% | 5.8 to 6.0 | 2.4 | 1.07 to 1.09 |

Ten nodes with 25M vectors, an overlap of 5 and one node down, on other VMs, have a goodput of 2,000
queries/s on disk and 2,200 in memory; 2,500 and 3,000 missed 0.16% and 0.103%. In memory, the goodput per
running node on 40 nodes is thus 0.64 times that on ten (157 against 245), and on disk 0 against 222. More
of the 40 are on a busy host at any moment, and the larger index needs 40% more
reads per query.

### Hot spots

With the 64 MiB list cache on, 80% of the traffic moves to distinct vectors near one or five items, and
again every 3 s: `bench --hot-items N --hot-period-s 3`, with `--hot-ramp-s 0` for a jump. The goal is
under 0.1% late or refused and a p99.9 within 1.5 times the normal one, from 250 ms after a jump or a kill.

The same 40 machines with one down, the drive files in memory and recall audits off. Each cell is one
run of 12 s after the first move, or 6 s after the kill. 5,600 queries/s are 92% of the goodput, and
10,900 are 70% of the target.

| Late or refused (p99.9 in ms) | 5,600 queries/s | 10,900 queries/s |
| --- | --- | --- |
| Normal traffic, 8 s, and the first 3 s of the three moving patterns | 0.23% to 0.64% | 0.39% to 0.76% |
| One item, over 1 s | 0.097% (19.6) | 0.081% (19.4) |
| The same without cache replicas | | 3.8% |
| Five items, over 1 s | 0.051% (18.0) | **0.24%** |
| One item, instant jump: the first 100 ms | 0% | 2.1% |
| From 250 ms on | 0.036% (17.3) | 0.054% (18.1) |
| A replica of the hot item's home killed, from 250 ms on | 0.019% (15.8) | **0.29%** |

Hot traffic missed less than normal traffic in every run with cache replicas, because its lists are
cached. The two bold cells miss the goal; after that kill, all but 2 of the 183 misses came more than 1
s later. Normal traffic missed more than in the runs above, which had the cache off and were made
minutes earlier.

One reference node, while other jobs overloaded its machine. Each value is one run of 12 to 15 s:

| Refused | Normal | One item | Five items | Instant jump |
| --- | --- | --- | --- | --- |
| `text`, 630 queries/s | 0.92, 0, 0.01% | 0, 0, **1.1%** | 0.04, 0.03, **0.25%** | 0, 0, 0% |
| Its p99.9, ms | 19.4, 15.4, 15.4 | 13.1, 12.0, 18.2 | 12.9, 10.3, **29.4** | 7.5, 8.2, 9.4 |
| `sift`, 160 queries/s | 4.1, 1.3% | **0.46, 0.68%** | 0.08, **0.12%** | 0, **2.9%** |

In the bold runs the load generator itself was delayed by 2 to 22 ms. The busiest drive had at most 1.05
times the mean utilization, and 1.5 to 1.6 times with the cache off.
[journal/hot-spots.md](../journal/hot-spots.md) has the designs, and
[journal/hot-drives.md](../journal/hot-drives.md) earlier runs on a quiet machine.

### Growth with size

The preset on the same 40 nodes and disks, at 4,000 queries/s with `--zipf 0`. Routing is the mean of the
build's report, from k = 1,000 to 3,000.

| Vectors | Lists | Reads | MB read | CPU ms | Nodes per query | On one node | Routing MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1M | 69 | 57 | 0.57 | 2.4 | 2.65 | 26% | 0.39 to 0.48 |
| 10M | 91 | 78 | 0.77 | 1.9 | 1.37 | 76% | 0.31 to 0.49 |
| 100M | 141 | 125 | 1.20 | 2.2 | 1.09 | 93% | 0.54 to 0.78 |
| `text`, 2.15M, Zipf(0.9) | 80 | 61 | 0.66 | 1.8 | 1.55 | 58% | 0.33 to 0.45 |

Calibration limits routing to a mean of 1 MB per query. The largest single query scanned 1.46 MB at 100M.
On `sift`, the mean is 0.94 MB and the largest 1.75 MB.

The largest tree that was built has 100M lists, as about 4 billion vectors would (`routing_benchmark
100000000 8`, one run). Its router takes 137 MB and its group blocks 5.0 GB. With 256 groups, a query scans
0.84 MB in 0.20 ms and finds 91% of the exact best 200 lists. CPU time limited that size, not RAM.

### Extrapolation to 200 billion vectors

From the 10M and 100M rows, `flashvec plan` predicts that 1.5M queries/s need **126 servers** of 96 cores
and 12 Gen5 drives, not 40. This extends the largest measurement 2,000-fold, with reads growing as
size^0.19 to 530 reads, 5.1 MB and 5.6 ms of CPU per query. With the 1M row in the fit, it predicts 104.

| Resource | Servers | What would close the gap |
| --- | --- | --- |
| CPU | 124 | The measured cost is that of lightly loaded VMs. The same queries took a third less on busy nodes with drives in memory. The rest needs fewer bytes |
| Drive bandwidth | 76 | Half the bytes per query: the list cache on skewed traffic, a lower recall target, or a smaller k |
| RAM bandwidth | 75 | The same |
| Drive capacity | 66 | An overlap of 3 instead of 6, or drives of 3.84 TB |
| Drive reads | 38 | |

The same model, given only 10-node runs at 1M, 10M and 25M vectors, against the 40 nodes on disk:

| | Predicted | Measured | Error |
| --- | --- | --- | --- |
| Reads per query | 107 | 125 | -14% |
| MB per query | 1.03 | 1.20 | -14% |
| CPU ms per query, at about 200 queries/s per node | 1.67 | 1.97 | -15% |
| Nodes per query | 1.03 | 1.09 | -5% |
| Highest rate, given the 54,000 reads/s of the ten VMs' disks | 19,700 | 13,400 | **+47%** |

It predicts the costs within 20%, but not the rate, because it assumes equal machines and no stalls.
[journal/capacity-model.md](../journal/capacity-model.md) has the details.
