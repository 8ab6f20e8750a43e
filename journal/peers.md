# CPU per query against ScaNN, SPANN and RaBitQ-SSD

## Problem

Earlier comparisons tuned the peers to a mean recall of 0.90. flashvec also promises that at most 1% of
the queries fall below 0.80, so this one holds all systems to both rules.

## Method

k is 2,000, and each system searches on one thread. Indexes on flash were in tmpfs, with direct reads. A
peer's search effort is the lowest found that keeps both rules on the measured queries: the first 1,000
for ScaNN and 500 for the others. flashvec f275441 had not seen those queries. It was built with
`--k-range 1000:3000 --max-excluded-ids 1000` and a query log, and ran at saturation with the cache off. Its
time is that of the whole node, with the network; the peers' is that of their search call.

The Zen 5 VM had 32 cores and a load average of 25 to 40. The time of one setting varied by up to 1.9x.

## Result

| Data | System | Recall | Below 0.80 | Reads | MB | CPU ms, three runs |
| --- | --- | --- | --- | --- | --- | --- |
| `rec` | flashvec | 0.911 | 0.1% | 92 | 1.0 | 1.05, 1.28, 0.86 |
| | flashvec at 600 queries/s | | | | | 1.21, 1.24, 1.16 |
| | ScaNN in RAM, single queries | 0.965 | 1.0% | | | 1.30, 1.95, 2.44 |
| | ScaNN in RAM, batches of 100 | 0.965 | 1.0% | | | 1.00, 1.63, 1.15 |
| | RaBitQ-SSD | 0.971 | 1.0% | 4,315 | 17.7 | 12, 18, 15 |
| | SPANN | 0.970 | 1.0% | 3,400 | 28.1 | 35, 37, 45 |
| `sift`, 2 million | flashvec | 0.908 | 0 | 90 | 1.4 | 1.17, 1.21, 1.28 |
| | SPANN | 0.934 | 1.0% | 950 | 6.0 | 17, 16, 17 |
| `sift`, all | RaBitQ-SSD | 0.955 | 1.0% | 7,424 | 30.4 | 19, 26, 26 |

Since alternating runs were so noisy, flashvec and ScaNN also ran at the same time on different cores:

| `rec` | CPU ms, seven runs | flashvec's share, median (range) |
| --- | --- | --- |
| flashvec | 0.87, 0.83, 0.88, 0.99, 1.10, 1.23, 1.12 | |
| ScaNN, single queries | 2.13, 2.47, 2.50, 2.09, 2.69, 2.85, 2.78 | 0.41 (0.34 to 0.47) |
| ScaNN, batches | 1.61, 1.76, 1.60, 1.41, 1.44, 1.51, 1.83 | 0.61 (0.47 to 0.82) |

The goal was half of ScaNN's time. The simultaneous runs meet it against single queries, but the alternating
runs give 0.81, 0.65 and 0.35, and it is missed against batches. It was therefore repeated with
flashvec 6d3c4b5, alternately on one reserved core. ScaNN's two best indexes were rebuilt and tuned again.

| `rec` | CPU ms | flashvec's share |
| --- | --- | --- |
| flashvec | 0.72, 0.75, 0.69 | |
| 16,000 leaves with SOAR, 590 searched, 5,000 reordered: single queries | 1.96, 1.75, 1.69 | **0.37, 0.43, 0.41** |
| The same in batches of 100 | 1.49, 1.99, 1.43 | 0.48, 0.38, 0.48 |
| 6,000 leaves, 902 searched, 5,000 reordered: single queries | 2.36, 2.44, 1.83 | 0.30, 0.31, 0.38 |
| The same in batches of 100 | 1.09, 1.33, 1.05 | **0.66, 0.56, 0.66** |

The goal is met against single queries, which is what a node answers, and missed against the best batches.

The peers have one search effort for all queries, so the tail rule costs them a mean recall of 0.93 to 0.97.
For a mean of 0.90 alone, SPANN needs about 1,000 reads on `rec` and 700 on `sift`; single runs with 650 and
800 reads on `sift` took 6.0 and 6.7 ms.

## `tower`

flashvec 0a3334a2 alternated with `benchmarks.peers.measure_scann` on an idle 32-core AMD EPYC VM, at k = 2,000. ScaNN's five indexes were tuned while builds loaded
the machine, and their best settings timed again afterwards. The winner had leaves of 500 rows, AVQ 2.5, an anisotropic threshold and no SOAR.

| Rows | System | Recall | CPU ms, three runs |
| --- | --- | --- | --- |
| 1M | flashvec | 0.909 | 1.15, 1.09, 1.19 |
| | ScaNN, 311 leaves searched and 6,000 reordered, with the tail rule | 0.931 | 0.80, 1.00, 0.90 |
| | ScaNN, 437 and 4,000, for the mean alone | 0.900 | 0.87, 0.85, 0.89 |
| 10M, `--keep-mean` | flashvec | 0.909 | 1.67, 2.09, 1.89 |

The goal of a fifth of ScaNN's time is missed at 1M, where flashvec takes 1.1 to 1.4 times as long. Its time includes the network and the copy of 1.5 MB from tmpfs, and is noisy: one run
with k from 1,000 to 3,000 took 0.86 ms. At 10M, ScaNN's indexes were not built and tuned within 17 minutes beside flashvec's builds, so there is no comparison.

## ScaNN 1.4.2

Twelve indexes were built with quantized centroids, and unless noted with 2 dimensions per block and int8
reordering. For 8,000, 5,000, 3,500 and 2,600 reordered candidates, bisection found the fewest leaves that
keep the rules. The table has each index's fastest setting, timed once.

| Leaves | Options | Searched, reordered | CPU ms |
| --- | --- | --- | --- |
| 6,000 | | 700, 8,000 | 1.87 |
| 6,000 | Spherical | Not reached | |
| 6,000 | SOAR | 318, 5,000 | 2.16 |
| 6,000 | AVQ 2.5 | 801, 5,000 | 1.89 |
| **6,000** | **AVQ, anisotropic threshold 0.1** (used above) | 625, 8,000 | 1.41 |
| 6,000 | AVQ, threshold 0.05, SOAR | 259, 5,000 | 1.78 |
| 6,000 | AVQ, threshold 0.05, 1 dimension per block | 644, 2,600 | 2.29 |
| 16,000 | AVQ, threshold 0.05 | 1,423, 5,000 | 1.76 |
| 16,000 | AVQ, threshold 0.07, SOAR | 538, 5,000 | 1.37 |
| 6,000 | AVQ, 1 dimension per block, no reordering, with and without SOAR | Not reached | |
| 16,000 | The same without SOAR | 1,732, none | 2.99 |

In three further runs the best settings did not differ by more than the noise.

## SPANN and RaBitQ-SSD

SPANN is SPTAG 4ecf249 with `Ratio=0.08`, `ReplicaCount=4`, lists of at most 12 KiB, a head graph with
`CEF=500` and two refinements, and no pruning by distance ratio. `rec` was reduced to L2 with one more
dimension; its own inner-product mode was not tried. The builds took 1,460 and 1,250 CPU µs per vector,
against flashvec's 430 and 410. A build of all of `sift` was stopped for lack of CPU time.

RaBitQ-SSD has its default 1,024 vectors per cluster and 9 bits, with L2 clustering, its faster quantization,
the flat coarse quantizer, `drain_alpha=0.4` and 330 probes. These were not tuned. With the short queries of
`rec` as they are, 500 probes gave a recall of 0.51, so the queries were scaled to unit length, which does not
change their neighbors. It reads a page for each group of candidates that it refines, so its reads grow with
k. On the shared virtual disk it took 67 ms of CPU.
