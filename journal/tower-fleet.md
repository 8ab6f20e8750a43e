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
| The same, 100M, on 26 store hosts | See [Serving](#serving) |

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
stage. In all, four VMs were lost in about 200 VM-hours, so 80 store hosts rarely survive an hour. The input was restored, and both builds began to
recompute their lost outputs. By then the remaining machine time could not cover the recovery, the trials and the serving, and the run was
stopped. **Nothing after `cluster` is known at this size: not the gate, the bytes per query, or the service level.**

The next attempt needs, in this order:

1. A store that survives a lost host. `restore-input` is not enough, because a lost output whose inputs were deleted repeats most earlier stages.
2. Shorter tasks for the hottest partitions. They bound every trial at 30 to 90 s, however many workers there are.
3. A faster `pin`. It compares 12,600 calibration queries with a million logged ones on one thread, for 100 to 170 s. It also keeps only that million for training.
4. Drives for four versions, or an explicit `--shard-overlap`. These disks hold one version of 1 billion rows, and a build uses a quarter of its drives.
