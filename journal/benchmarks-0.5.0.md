# The figures of release 0.5.0

Commit 11bc58b3 against releases 0.4.0 (9510877) and 0.1.0 (ecefacb), on one otherwise idle 32-core Zen 3 VM. Each version built its own index
of `rec` with `--k-range 1000:3000` and a query log, and the later two also with `--max-excluded-ids 1000`. The drives are memory-backed and the
list cache is off. [The manual](../docs/benchmarks.md) defines the service level.

## One node of 16 threads

Three rounds of `flashvec bench --find-goodput --duration-s 3`, each in the order of the columns, with unlimited drives. CPU time and bytes are
those of the last trial, so the versions have different loads.

| | 0.1.0 | 0.4.0 | 0.5.0 | Medians: 0.5.0 over 0.1.0; over 0.4.0 |
| --- | --- | --- | --- | --- |
| Goodput | 5,722, 6,141, 5,547 | 9,782, 8,375, 8,853 | 18,379, 16,989, 16,972 | 2.97; 1.92 |
| Saturation | 11,500, 10,620, 9,154 | 20,227, 17,283, 18,483 | 20,965, 18,101, 18,765 | 1.77; 1.02 |
| CPU ms | 1.26, 1.30, 1.49 | 0.85, 0.91, 0.84 | 0.80, 0.89, 0.86 | 0.66; 1.01 |
| MB | 1.49, 1.51, 1.69 | 1.11, 1.11, 1.01 | 1.03, 1.02, 0.97 | 0.68; 0.92 |
| Mean recall | 0.919 | 0.914 to 0.915 | 0.915 | |
| The gate's reads at k = 1,000; 3,000 | 151.7; 232.3 | 95.6; 180.2 | 87.8; 163.4 | |

The goal was 3 times the goodput of 0.4.0, and **the result is 1.9**. Nearly all of it comes from serving 88% to 94% of the saturation rate
instead of 48%, through the [node queue](node-queue.md). Earlier comparisons gave 2.2 to 5.7, because the goodput of 0.4.0 varies from 18% to 48% of its
saturation rate between VMs. This run does not show the 12% less CPU time of [query-cpu.md](query-cpu.md), although 0.5.0 reads fewer bytes.

## Trials of 60 s

| Offered | Missed | Mean ms | CPU ms | Lists of the missed queries: quartiles |
| --- | --- | --- | --- | --- |
| 16,989 | 0.156% | 2.9 | 0.84 | 520, 801, 1,009 |
| 15,799 | 0.459% | 4.7 | 0.93 | 103, 583, 814 |

Neither held the service level, so the goodput above is not confirmed. The VM's CPUs waited 88 s in all for the host during these two trials, and
37 s during the nine searches. That probably explains why the lower rate missed more, but no control was run.

## Twenty reference nodes

Two searches with trials of 4 s, for 0.5.0 only, while the CPUs waited under 1 s.

| Goodput | Closed loop | Mean ms | CPU ms | MB | Nodes per query | Recall |
| --- | --- | --- | --- | --- | --- | --- |
| 8,512, 8,804 | 12,186, 12,076 | 3.4, 3.6 | 1.66 | 1.19 | 2.24 | 0.917 |

The goodput is 70% to 73% of the closed loop's rate. The goal was 75% of twenty times that of one reference node, which was not measured on this VM.
A query takes twice the CPU time that it does on the node of 16 threads, so the goal was probably missed. [shard-fan-out.md](shard-fan-out.md#twenty-nodes-against-040)
compares 20 nodes with 0.4.0.

## Not measured at this commit

The preset and `tower` at 10 million rows, a reference node on a disk, and 20 nodes for 60 s or under faults. The manual's rows for `tower`, the disk and
the faults are from earlier commits.
