# 100 million to 2 billion vectors on 40 nodes

**Goal.** 2 billion preset vectors, built on 1,000 preempted workers and served at 15,600 queries/s. The first runs
reached 500 million and missed that rate; [the later ones](#2-billion) reached 2 billion. All figures are from single runs of [benchmarks/fleet](../benchmarks/fleet/README.md)
on AMD EPYC VMs on shared hosts, 2 to 3 ms apart through tunnels that use their cores. Builds have 2 million logged
queries, `--k-range 1000:3000` and `--max-excluded-ids 1000`.

## The store

| SeaweedFS layout | Reading the input | Outcome |
| --- | --- | --- |
| 12 one-core servers, volumes created on demand | 0.4 GB/s | The master placed 2 to 6 volumes on a server, and the fullest one was saturated |
| On the 20 four-core worker VMs, volumes created in advance | 2.9 GB/s | The store and the tunnels took two thirds of the CPU. A worker cannot be cut off or released without its data |
| 89 three-core servers | 15 GB/s | The one metadata server, with 8 cores, was 80% to 90% busy, and the median VM 49% |

A wrong guess was that the gateway fetches a whole chunk for a small range; it does not. The metadata server answers
16,000 lookups/s with 0.7 cores, which suggested that it would scale, but creating and deleting objects costs far more.
Arrow adds to that: after each deletion it writes a marker for the parent directory.

## Builds

| Lists | Vectors | Workers | Stages, s | CPU µs per vector | Busy | Store peak / input, without the input |
| --- | --- | --- | --- | --- | --- | --- |
| Before training on demand (621202d) | 100M | 100 | 868 | 186 | 76% | 2.5 |
| Trained, with a bug that made no copies (eea8c19) | 100M | 264 | 526 | 190 | 57% | 2.0 |
| Trained (afd8637), beside larger builds | 100M | Shared | 685 | 286 | | 2.6 |
| Trained (afd8637) | 500M | 1,014 | 1,206 | 184 | 63% | 2.2 |

The last build lost 1,015 workers to kills and pauses, 5.0% a minute, and wasted 0.6% of its CPU time. Only one VM with
14 workers was cut off during it: links did not return promptly after a partition, so those faults were stopped. It
shared its workers with the build above for 9 minutes, and that build's tasks do not count as busy.

| Stages at 500M | Wall s | CPU s |
| --- | --- | --- |
| pin, scan, training | 63 | 446 |
| assign, shuffles, store-rows | 201 | 9,345 |
| search, cluster | 137 | 20,107 |
| Four trials, five prices | 405 | 38,578 |
| spill, pack, verify | 120 | 20,118 |
| shard | 60 | 35 |
| measure, calibrate | 219 | 3,151 |

The runs found that `pin` read the query log several times through one connection (54 s, now 10 to 19), and that
the round that calibrates exclusions took 204 s (now 30 to 70, with fewer queries and more workers).

**Why not 2 billion.** The disks would hold it: the lists take about 54 bytes per vector. The build would take about an
hour and 800 core-hours on these machines, which were not available. A build of 1 billion was cancelled for lack of time.

## Serving

40 three-core VMs as reference nodes on their own disks, one down, 13 shards. Seven generators with one thread each.
100M has the default overlap, and 500M `--shard-overlap 4`. That left most of the flash budget unused, because the
lists were half as large as expected.

| Vectors | Drive bytes per vector | MB | Reads | Lists, mean and p99 | CPU ms | On one node | Recall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100M, untrained lists, 10 nodes | 975 | 1.75 | 180 | 188, 997 | 2.8 | 97% | 0.924 |
| 100M | 761 | 1.21 | 96 | 146, 477 | 1.68 | 92% | 0.937 |
| 500M | 430 | 1.40 | 115 | 165, 579 | 2.06 | 92% | 0.937 |

At 500M, 12, 12 and 14 of 1,000 unseen queries had a recall below 0.80 at k = 1,000, 2,000 and 3,000. The promise is 1%,
and this sample neither confirms nor refutes it.

| Vectors | Offered/s | Seconds | Missed | Mean ms | Control: missed, seconds |
| --- | --- | --- | --- | --- | --- |
| 100M, while the 500M build ran on other VMs | 4,000 | 30 | 0.50% | 7.0 | |
| | 8,000 | 30 | 2.9% | 7.7 | 1.8%, 30 |
| | 12,000 | 20 | 7.8% | 8.2 | |
| | 15,600 | 60 | 29% | 9.0 | 0.62%, 30 |
| | 31,200 | 10 | 43% | 9.1 | |
| 500M, with one generator that sent 12 to 30 ms late at p99.9 | 4,000 | 15 | 10% | 8.0 | |
| | 15,600 | 60 | 41% | 8.8 | 11%, 12 |
| | 15,600 | 60 | 31% | 8.5 | 10%, 12 |
| | 15,600 | 60 | 29% | 8.6 | 5.6%, 12 |
| | 31,200 | 8 | 54% | 9.6 | |
| 500M, afterwards, without that generator | 15,600 | 30 | 21% | 8.7 | 0.27%, 15 |

No rate held the service level, so the goodput is 0. There are three causes.

- **The client's congestion window amplifies a stall of its own machine.** In the 100M run at 15,600 queries/s, 241,996
  of the 245,159 early refusals were never sent. Three generators that sent up to 11 ms late at p99.9 lost 38% to 84%, and
  the other four 2% to 7%. An earlier form of the window also took slow queries for congestion, and let 3,300 queries/s
  through to nodes that were a third busy; 330b48b fixed only that.
- **Nodes refuse early.** At 500M they refused about a tenth of the quiet generators' queries at a median of 62% CPU.
- **The fleet is near saturation.** A query takes 2 ms of these cores, and no node used over 87% of its core. Offered
  31,200 queries/s with a timeout of 100 ms, it answered 18,748 at 500M.

## A second failure, a switch and a rollback

500M at 15,600 queries/s for 150 s, which missed 28%. The other version was the 100M one, which was still loaded.
Loading a version under queries was therefore **not measured**: the attempt with a third version lacked `--allow-shrink`.

| Event | Second | Misses per second, from 2 s before to 2 s after |
| --- | --- | --- |
| A second node killed | 10 | 5,323, 5,250, 5,298, 4,884, 5,614 |
| Publication | 20 | 4,750, 3,630, 3,057, 3,115, 3,445 |
| Rollback | 32 | 4,022, 4,453, 5,797, 5,332, 4,750 |

All seconds had 3,057 to 5,912, so the overload hides any cost of the events. Of 10,000 answers that `check-answers`
compared meanwhile, none was refused, incomplete or different from another of its version. The build's own verification
found every vector once; a separate `flashvec verify` had not finished after 10 minutes on one VM.

## A store without a metadata server

SeaweedFS was replaced by nginx, which hashes each key to one host. Reading the 26 GB input of 100M vectors:

| Layout | GB/s | Bound |
| --- | --- | --- |
| 16 one-core servers, 12 eight-core worker VMs | 2.1 | The servers' cores, mostly in the kernel and the tunnels |
| On those 12 worker VMs | 2.1 | About 200 MB/s for a VM, with most cores idle |
| On 48 three-core worker VMs | 5.3 | |

Many small VMs therefore hold both roles. Two faults of this store appeared only at 2 billion. 800 `measure` tasks read the
manifest from one server at once, which cost about a minute, and one server received all listings and collapsed, which
delayed the publication by two minutes. Both are fixed. [build-scale.md](build-scale.md) has the changes to the build.

## 100 million again

| Lists; serving code | MB | Lists, mean and p99 | On one node | CPU ms | At 15,600/s for 20 s: missed, mean ms | At 31,200/s |
| --- | --- | --- | --- | --- | --- | --- |
| 518acaf, 13 shards, overlap 4; 254b863 | 1.01 | 121, 330 | 93.6% | 1.5 | 2.3%, 7.7 and 1.0%, 7.3 | 36%, 8.9 |
| 412d4b6 with defaults; the same | 0.53 | 64, 187 | 100.0% | 0.9 | 0.13%, 5.3 and 28%, 7.7 | 1.8%, 8.6 and 35%, 8.4 |

In the second row the nodes and generators shared their VMs with the store and the workers. Its two bad runs had episodes of
4 to 5 s in which the generators stalled too. That matches the duration of a recall audit's scan, but was not confirmed.

Half of a query's CPU time is in the kernel, about 8 µs for each read of the virtual disk. The I/O scheduler `none` saved 3%.
The disk's and the network's interrupts arrived on the node's core, so later runs use another core.

## 2 billion

Built by ba6bef4's source on 1,014 workers in 177 VMs with 660 cores, of which 129 held the store. 311 workers were killed, 278 paused and
270 cut off, 4.9% a minute, and one VM was lost. That wasted 0.6% of the CPU time. The store peaked at 2.24 times the input by the
build's own count, the lists take about 41 bytes per vector, and `check-ids` found each id once. The nodes' drive files were sparse and
declared four times the 20 GB that a version could take, so that the default sharding filled the disks.

| Stages, with their shuffles | Wall s | CPU s | Busy |
| --- | --- | --- | --- |
| pin, scan, training | 67 | 2,021 | 33% |
| assign, store-rows | 231 | 48,147 | 83% |
| search, size-lists, cluster | 107 | 28,908 | 73% |
| Five prices | 98 | 14,390 | 59% |
| Four trials | 186 | 60,324 | 75% |
| spill, pack | 156 | 46,709 | 73% |
| verify, shard | 39 | 1,540 | 49% |
| measure, calibrate | 146 | 6,234 | 38% |

**The workers were 66% busy, against a goal of 70%.** About 50 `scan` tasks took 25 s longer than the rest, the manifest's server
delayed `measure`, `pin` and `calibrate` ran alone for 34 s, and the longest `spill` task took 102 of that stage's 112 s. A
later build of 1 billion on 903 workers, with the store fixed, was only 60% busy, because its stages are shorter.

[The manual](../docs/benchmarks.md#40-machines) has the three main runs, of which two stayed within 0.1% of their control. The others:

| Conditions | Offered/s | Seconds | Missed | Mean ms | Control |
| --- | --- | --- | --- | --- | --- |
| While the 1-billion build ran on other VMs | 15,600 | 60 | 0.20% | 5.5 | 0.04% |
| After the faults below, with five generators that sent 14 to 17 ms late at p99.9 | 23,400 | 20 | 24% | 9.4 | |
| The same | 31,200 | 10 | 42% | 11.1 | |

Two of the eight generator VMs were lost and a third became unusable before the higher rates could run, and by then a quarter
of each node's drives were on a loop device. Those two rows do not show what the healthy fleet sustains.

### A second failure, loading, a switch and a rollback

Two versions of 2 billion do not fit, so the second had 1 billion vectors, 9.4 GB for each node, and three drive files moved to a
second, loop-mounted volume. Under 15,600 queries/s the nodes loaded about 16 MB/s, against 63 MB/s when idle; a gap of 50 s between two
runs had no load. With two nodes down, two others received a second shard for which their disks had no room, and were killed.

| Run | Generators | Missed | Misses per second |
| --- | --- | --- | --- |
| 420 s: a node killed at second 12, loading from second 22 | The four healthy ones, with 8,900/s | 0.56% | 30, 4, **139**, 0, 21 around the kill; 0 to 414 while loading |
| The same | All six that survived | 12.8% | One generator, whose host took its CPU, lost nearly all of its 2,230 from second 122 on |
| 110 s: the rest of the loading, four nodes down | Six, with that one | 18.9% | 2,341 to 4,531 |
| 30 s: publication at second 10, rollback at 19, four nodes down | Four | 2.4% | 304, 357, **1,422**, 631, 841 and 244, 143, **197**, 82, 261; 39 to 1,740 otherwise |

The first publication and rollback fell between two runs, so the last run repeated them with both versions loaded.
`check-answers` compared 46,400 answers during all of this, and none was refused, incomplete or different from another of its version.
