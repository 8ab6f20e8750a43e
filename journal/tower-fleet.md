# Trained embeddings on 40 nodes

**Goal.** 1 billion rows of `tower --norm-sigma 0.25`, built on preempted workers and served by 40 reference nodes with one down,
at 3.7 MB per query and 15,600 queries/s. [fleet-runs.md](fleet-runs.md) has the earlier runs, all of the easier preset.

## Questions for many machines

One machine with 32 cores builds 10M rows in minutes. At that size a training query still searches all 256 partitions, and the
tree has one level. 100M rows need about 15 core-hours and 150 GB of store, which that machine does not have.

1. **Does the build pass its gate at 40M to 100M rows, and do bytes and nodes per query keep their exponent?** This needs 40 hosts,
   because the nodes per query depend on the shards of 40 nodes. Each has three cores, and is also a worker and a part of the store.
2. **Does that hold at 1 billion, and does the tail hold over a network and separate disks?** Only if the first run shows that the build fits.

## What a rehearsal found

With hosts as loopback addresses of one machine, and with `scale_benchmark`:

| Finding | Effect at 1 billion rows | Fix |
| --- | --- | --- |
| The benchmark's store answered a missing key with a page that has no header of S3 | The controller retried forever | The store sends `x-amz-request-id` |
| One task read the whole id index back, beside the tasks that verify its buckets | About 200 GB through one worker | That task reads only the router and the graph |
| One process generated the query log | 7 minutes for 20 million queries | The workers generate it |
| The store ignored `If-None-Match` | Every write was refused | The bucket server creates such objects with a hard link |

## What only the machines found

The VMs have AMD EPYC cores without AVX-512, on which a build takes about twice the CPU time of one on Zen 5. All builds have
`--k-range 1000:3000 --max-excluded-ids 1000` and a logged query for 50 rows, and 5% of the workers a minute were killed or paused. From the
third attempt on, they were also cut off.

| Attempt | Outcome |
| --- | --- |
| 6d763a2c, 40M and 100M | Two `price` tasks crashed 25 workers each. A query that needs over 1,000 lists indexed its route beyond its 640 entries, which 10M rows had not shown |
| f0467ed0, 100M | Stopped after one trial. Nearly all 8 million training queries ask the partitions of the longest rows, and each of those read 4 to 5 GB. `cluster` took 185 s where its CPU time needed 58, and a trial 94 s for 20 |
| With fewer training queries, 100M | A store host was lost |
| The same, 100M and 1 billion at once | Two store hosts were lost; see below |
| Shortly before 95253d47, 100M, on 26 store hosts | See [Serving](#serving) |

### 1 billion

It ran on 80 store hosts with 400 workers, and from `search` on with 950 workers on 800 cores, beside the build of 100M. It was to have six trials instead of twelve.

| Stage, with its shuffle | Seconds | CPU µs per vector | The same at 100M |
| --- | --- | --- | --- |
| `pin` | 136 | 0.1 | 1 |
| `scan` to `build-tree` | 30 | 0.9 | 1.5 |
| `assign`, `store-rows` | 312 | 48 | 48 |
| `search`, `size-lists` | 117 | 10 | 41 |
| `cluster` | 187 | 41 | 120 |

No stage grew faster than the input, and the longest `cluster` task took about as long as at 100M. The build's objects peaked at 585 GB.

**What blocked it was the benchmark's store.** It has no replication, and two of its hosts were lost in the first `price` stage, with 2.5% of the objects of every
stage. In all, six VMs were lost in about 250 VM-hours, so 80 store hosts rarely survive an hour. The input was restored, and both builds began to
recompute their lost outputs. By then the remaining machine time could not cover the recovery, the trials and the serving, and the run was
stopped. **Nothing after `cluster` is known at this size: not the gate, the bytes per query, or the service level.**

The [growth up to 100M](#serving) also predicts 8.8 MB there, against the goal of 3.7. The next attempt needs, in this order:

1. A store that survives a lost host. `restore-input` is not enough, because a lost output whose inputs were deleted repeats most earlier stages.
2. Shorter tasks for the hottest partitions. They bound every trial at 30 to 90 s, however many workers there are.
3. A faster `pin`. It compares 12,600 calibration queries with a million logged ones on one thread, for 100 to 170 s. It also keeps only that million for training. It now uses up to eight threads, which was not timed.
4. Drives for four versions, or an explicit `--shard-overlap`. These disks hold one version of 1 billion rows, and a build uses a quarter of its drives.

## Serving

[The manual](../docs/benchmarks.md#40-machines) has the main runs. The build of 100M was preempted for its first 20 minutes, and lost 67 attempts and one worker VM.
No worker ran during the measurements, so no audit did. 26 of the nodes' VMs also held the store.

| The gate's MB at k = 1,000 / 3,000 | 1M | 10M | 40M | 100M |
| --- | --- | --- | --- | --- |
| `--norm-sigma 0.25` | 0.66 / 1.41 (6d763a2c) | 1.01 / 2.15 | | 2.65 / 4.82 |
| Without varying norms, one shard | | | 4.57 / 7.18 | |

**The exponent does not hold:** it is 0.21 up to 10M and 0.35 to 0.38 from there to 100M. The cause was not isolated. Above 20M rows the build has fewer training
queries for each row, the log is limited to a million, and the routing at 100M is at its budget of 1 MB for every k.
The nodes per query do hold, because every node has the hot lists.

| Run | Offered/s | Seconds | Answered/s | Missed | Mean ms |
| --- | --- | --- | --- | --- | --- |
| 100M, uniform popularity | 3,000 | 8 | 2,916 | 2.1% | 9.1 |
| The same with a timeout of 100 ms | 16,000 | 10 | 8,757 | | 28 |

At a third of saturation the mean is already over 8 ms: a query takes 4 ms of one core and 2.5 ms of network, and one in a hundred reads 1,300 lists.

**Not measured.** A load generator and a node were lost during the third run at 70%. The report waits for every generator, so the results of that run, of a kill
at that rate and of the queries during a publication were never merged, and `measure-recall` and `check-ids` did not run at 100M. The publication itself, of a second version of
10M rows under 1,000 upserts/s with three nodes down, took 7.2 s. None of its 45,110 upserts failed, and 99% were acknowledged within 630 ms and visible within 200.
The writer also sent 10 queries/s, of which 34 of 458 were refused.

**An unneeded [recalibration](bugs/popular-query-causes-recalibration.md).** After 5 s of Zipf traffic from the log's own distribution, the controller recalibrated the index of 10M rows, whose recall was 0.906 to 0.908 with
no query below 0.80. The new version read 155 lists at k = 1,000 instead of 123. The measurements are of the first version.

## Questions for the second series

The 20 nodes of one machine have no network, no disks and a tenth of the rows, so they cannot answer these. Each needs 100M rows, and the first needs the 40 hosts.

1. **Why did no rate hold?** Divide a query's time into queueing, routing, reads, scans, network and waits for other nodes, and each machine's time into user, kernel, steal, idle and disk.
2. **Why do bytes grow faster above 10M rows?** Lift the suspected limits in groups, each in a build of 100M rows on a second set of workers: the number of training queries, the partitions that
   they search, and the room of hot rows. Lift the routing budget and the tail rule in recalibrations.
3. **Where does the build's time go?** For each stage: when half, 90% and all of the hosts had finished, what they did until then, and why the last were last.
