# 100 and 500 million vectors on 40 nodes

**Goal.** 2 billion preset vectors, built on 1,000 preempted workers and served at 15,600 queries/s. The largest run
has 500 million, and it misses that rate. All figures are from single runs of [benchmarks/fleet](../benchmarks/fleet/README.md)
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
Arrow adds to that: after each deletion it writes a marker for the parent directory. That is not fixed.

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
