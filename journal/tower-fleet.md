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
