# Building 200 billion vectors

**Problem.** The store held every intermediate object until a build ended. By arithmetic, at 200
billion vectors the controller would hold 50 GB of summaries and each `measure` task a 15 GB router.
On 100 million vectors, 44% of 1,008 workers were busy. All figures below are from single runs on a
machine with twice as many runnable threads as cores.

## Store space

Peak of `du` as a multiple of the input, on the 64-dimensional preset.

| Build | 8 copies | 3 copies |
| --- | --- | --- |
| 1M rows in 400 partitions, k = 100, before | 9.0 | |
| The same with deletion, and no vectors in proposals to their own partition | 5.1 | 3.3 |
| 3M rows in 75 partitions, k = 100 | 3.3 | 2.2 |
| The same on a cluster, k from 1,000 to 3,000 with 1,000 exclusions | 3.46 (reported: 3.48) | |

Leaving out those vectors alone cut the proposals from 1,027 to 762 bytes per vector. The goal of 3 is
missed with 8 copies, because of the proposals that remain.

| Question | Chosen | Rejected on paper |
| --- | --- | --- |
| What is deleted? | Each single-use kind has its own object | The whole output: the planner needs its summary, and `assign` also writes neighbors that are read last |
| When? | When the object's last reader commits | At the end of the stage: all lists would exist beside all proposals |
| How is it recorded? | Not at all. A resumed stage lists the store and discards all missing producers at once | A mark in etcd can disagree with the store. Letting readers find the gaps takes a planning round for each of thousands of producers |
| Smaller proposals? | Left exact | 16-bit values would halve them but change the lists. Packing in waves bounds them at any copy count, for three barriers and one read of the rows per wave |

The price is that a lost output of `cluster` repeats all of `assign`.

## The controller

| What grew | Now |
| --- | --- |
| One reference for each 2 MB segment, 52 million | One index for a writer's segments of a key range, and about 800 ranges for each task |
| 96 edges for each partition, and each task's list of its neighbors' blobs | Tasks look neighbors up in a paged directory; `pack` writes the graph and a task concatenates it |
| Every shuffle pass was replayed for each plan | Parsed outputs are cached and advanced one pass at a time |
| Every `measure` task listed all `pack` results, to name a damaged one | A Status payload carries the object's key |

Key ranges are now multiples of the 8 bits that a pass resolves, which cut the reads of the 1M build's
pass from 6,262 to 186, and needs one pass instead of two at 2 billion. Keys with a large share of a
buffer skip the pass.

At 200 billion the planner peaked at 12.6 GiB and took up to 56 s, both for `pack`. Building the tree
took 82 CPU s and 7.7 GiB, the router 95 s and 4.8 GiB, and opening the version for `measure` 5 s and
4.6 GiB. The shard design of that commit, a graph cut, took 205 s and 20.2 GiB, over the goal of 16; it
has since been replaced. The tree is slowest for its size just under 524,288 partitions, where k-means
still iterates over all centroids: 53 s of wall time at 20 billion.

## Busy workers

Simulated by `scale_benchmark` for 2 billion vectors with 3 copies on 1,000 threads, 5% of which are lost
each minute. A calibration query is assumed to take the 4.5 s that it took over S3, and the store has no
limit on requests. Each run measures its own rates, so compare shares and not seconds.

| State | Whole build | `scan` | `assign` | `spill` | `pack` | Largest `measure` round |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 41.1% | 49% | 53% | 80% | 70% | 23% |
| Input tasks of 250,000 rows, shrinking partition tasks, a backup after 1.5 s, 2 queries a task | 66.2% | 67% | 85% | 86% | 76% | 68% |
| 1 query a task | 70.5% | 68% | 85% | 83% | 72% | 67% |

The second run's calibration happened to take six rounds and the others four, which explains much of the
last step. Nearly all of the gain is from the smaller `measure` and input tasks. Shrinking tasks and
earlier backups were expected to matter as much, but together gave only 2 to 6 points in `spill` and
`pack`, and nothing in `refine`. They were not measured apart.

Two changes are outside the simulation and unmeasured. Reports carry their summaries, which saves up to
8,192 reads between stages. `pin` reads the query log once on eight connections; reading 512 MB four
times on one had taken 54 s on VMs.

Duplicating every remaining task when workers are idle was rejected: it raises the busy share without
doing work, and adds load to the store. Overlapping stages was not tried.

## Bytes, not requests

A build of 500 million vectors kept 1,014 workers waiting for most of 1,206 s. The first guess was the number of
requests, so each worker now logs the reads of each attempt. At 100 million preset vectors, with an input of 26 GB:

| Stage | One partition for each task: GB, reads | Several, with retained and merged reads: GB, reads |
| --- | --- | --- |
| `search` | 35, 337,000 | 19, 147,000 |
| Its shuffle | 0.1, 95,000 | 0.3, 3,000 |
| `cluster` | 89, 434,000 | 56, 124,000 |
| The second `price` | 21, 782,000 | 13, 294,000 |
| Each `trial` | 158, 828,000 | 88, 319,000 |

A one-core store VM moved about 150 MB/s, so the bytes bound the stages before the requests did. Each partition read all
training queries of 160 owners. Three changes were measured only together: a task has several consecutive
partitions, keeps their neighbors' messages within a sixteenth of its memory for each kind, and reads adjacent blobs with one
request, for which writers order their messages by kind. I expected a factor of five from up to eight partitions and got two,
because consecutive partitions share only half of their owners.

| Other change | Reason |
| --- | --- |
| An S3 deletion is one request | Arrow sends three, the last of which writes a directory marker |
| The stored rows are verified during the shard design | That task ran alone for 25 to 60 s |
| Tasks have equal estimated costs instead of equal partition counts | One partition's `cluster` took 0.2 to 5 times the mean, and 16 adjacent ones up to twice |

| Rejected on paper | Reason |
| --- | --- |
| A cache in the worker, with tasks returning to it in each trial | A worker's share of 200 billion vectors does not fit its memory |
| Prefetching the next partition | Five workers on three cores already kept them over 95% busy in `cluster` |
| Starting the tasks that were slowest in the previous stage first | It cannot split a task that is longer than the rest of its stage |

## 200 billion again

`scale_benchmark` at 412d4b6 with the benchmark's changes of ba6bef4, on quiet 8-core VMs;
[Cost and scale](#cost-and-scale) has the results. With
three copies the process reached 17.2 GiB in the shuffle after `spill` and 18.1 GiB in `pack`, over the goal of 16, of which
about 2 GiB is the profiled build. The planner held a stage's segment references twice while it parsed the summaries. It now
parses them in batches, and **that change is unmeasured**. Planning one stage took up to 137 s. Two runs filled their 24 GB
disk at `pack` or just after it, and the outputs of some finished stages were deleted by hand.

## With the id index and twelve trials

The 14 TB for each node above were an error of the benchmark, whose partition graph had other list counts than its shards. It now reports
1,150 bytes per vector, and `tests/test_scale_benchmark.py` runs it. [Cost and scale](#cost-and-scale) has two runs from shortly before 95253d47, neither of which ended.
That of 200 billion filled its 24 GB disk in `verify`. That of 20 billion was stopped while it repeated the training: its profile build, of 300,000 rows
on 40 nodes, had failed calibration three times and raised the precision. The cause of that is unknown. Its rates come from a machine with four runnable threads for each core.

| Limit at 200 billion | State |
| --- | --- |
| Audits read 8.6 PB a day | A rate of 1 GB/s for each version. One audit still delays those of other indexes |
| A recalibration loaded the router again | Versions share it. Each still has its own manifest of 1.5 GB |
| Stored rows of six versions take 630 TB | Open |
| Shards from whole partitions | [Measured](shard-fan-out.md) only on `rec`: 68% on one node instead of 80% |
| One logged query for 200,000 rows, since `pin` keeps a million | Open, and not measured |
| A projection with writes | Not done |

## Memory

`--worker-memory-mb` (default 2048) is the memory of one worker thread. The first stage estimates the
requirement and refuses a build that would exceed it:

```
RESOURCE_EXHAUSTED: a worker needs 576 MiB for 1000000 vectors of dimension 128, but the worker memory limit is 95 MiB
```

A Parquet page is decoded whole, and some writers make a page of each row group. `pin` refuses a file
whose first page needs more than half of the limit, and a sample of `--queries` that does not fit three times.
`train` refuses distinct attribute values that take more than a twelfth of the limit.

Shuffles use one buffer whatever the order of the input, and identical vectors are spread over up to
32 partitions. A partition that still needs more than half of the limit, which takes tens of millions
of identical vectors, fails the build with the same error.

Tasks that hold an entry for each partition, about 40,000 vectors, reserve as many threads of one
worker as they need for their memory. One thread suffices up to 30 billion vectors of 128 dimensions,
and six up to 200 billion. A large enough worker must be running when the build starts, and the build
waits whenever there is none. No task holds the router of a large index; tasks read its pages on demand.

## Limits

`pin` refuses a build that would exceed one of the first two.

| Quantity | Bound |
| --- | --- |
| Partitions | About 7 million, so that the manifest stays under protobuf's 2 GiB: 280 billion vectors of up to 256 dimensions. `--partition-vectors` allows more |
| An object on S3 | 10,000 parts of 10 MiB: at 200 billion vectors, float32 of up to 1,024 dimensions |
| Tasks in a stage | 8,192 up to 4 billion vectors, rising to 65,536 at 33 billion |
| The controller's memory | About 800 segment references for each task of a stage, and a few for each partition |
| etcd | One key of about 300 bytes for each task |
| The part of `--queries` that `pin` samples | 256 MiB, in evenly spaced ranges |

## Store space in 0.5.0

Vectors on their way to a partition, and spill copies on their way to a list, are deleted as soon as
the tasks that read them have committed. The store holds the input about twice while `assign` is
shuffled. From `spill` to `verify` it holds the stored vectors and each vector once more for every
other partition that gets a copy of it. `peak_store_bytes` in the build's JSON reports the peak, the version included:
2.2 times the input for 2 billion preset vectors, and 3.5 times for 3 million with 8 entries for each (commit 9737039).

If an output is lost after its inputs were deleted, their producers run again first. For stored
vectors that means all of `assign`, about a tenth of the build, and room for the input once more.
Turn versioning off on the bucket, and let a store that reclaims space lazily, such as SeaweedFS,
compact during the build.

## Cost and scale

`flashvec builds --json` has each stage's time and CPU, and a worker logs those of each task with its reads. These are single
runs of benchmarks/fleet, on VMs whose cores take about twice the time of Zen 5. The `tower` builds shared their workers, and
wait mostly for the tasks of the hottest partitions. Up to 5% of the workers a minute were killed, paused or cut off.

| Data | Workers, cores | Seconds | CPU µs per vector |
| --- | --- | --- | --- |
| `tower --norm-sigma 0.25`, 10 million | 376, 282 | 417 | 1,211 |
| The same, 100 million | 376, 282 | 1,928 | 821 |
| `tower`, 40 million | 376, 282 | 1,596 | 2,525 |
| Preset, 2 billion, with the four trials of release 0.4.0 | 1,014, 660 | 1,032 | 104 |

`scale_benchmark` projects a size that cannot be run. It measures each stage's CPU time and traffic in a small real
build of the preset at 128 dimensions. It then runs the real planner, tree, router, shard design, manifest and a node's loading of them on
synthetic metadata, and the real scheduler in simulated time, with 5% of the workers lost each minute and 50 MB/s for each thread.

```
./run build scale_benchmark
out/release/bin/scale_benchmark --directory /var/tmp/scale --vectors 2e10 --profile_vectors 300000 --worker_threads 800
```

That takes half an hour. 200 billion vectors need 32 GB of memory and over 24 GB of disk.

| | 20 billion on 800 threads | 200 billion on 8,000, `--copies 1` |
| --- | --- | --- |
| Projected build | 11.6 hours, up to the fit of the probe model | 3.6 hours, up to `pack` |
| Longest task | 2.4 minutes | 4.5 minutes |
| Largest task | 0.8 GiB | 7.9 GiB (the tree) |
| Planner | 7.5 GiB | 10 GiB |

Neither includes writes. A version of 200 billion vectors takes 5.75 TB on each of 40 nodes, so the
default server of `plan` holds three.
