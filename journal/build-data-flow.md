# Data flow of the build

The build moves every vector to its partition, and then to about three more partitions as spill
copies, through an object store. At 200 billion vectors there are 5 million partitions and 8,192 tasks
in a stage, so a shuffle with one object or one request per (map, reduce) pair is out.

## Shuffle

Each task writes one object. A writer sorts its buffer by key and emits at most F segments, over the
narrowest aligned key ranges that suffice; further passes split the ranges. 1M `sift` rows, 62 assign
tasks, 2,504 partitions (`partition_vector_count: 400`), from `local_build_benchmark`:

| Fan-out F | Extra passes | Segment reads | Bytes written per vector |
| --- | --- | --- | --- |
| 4,096 (one pass) | 0 | 154,900 | 169 |
| 128 (chosen) | 1 | 7,500 | 304 |
| 16 | 2 | 4,800 | 468 |

An extra pass costs 0.5 µs of CPU per vector. One pass needs 62 x 2,504 requests here and would need
5 million at 100M vectors, each for 20 rows. F = 128 also covers a partition's 96 neighbors, so spill
proposals need no pass as long as a task has one partition, up to 330M vectors.

Rejected on paper:

- **A fixed radix tree of merge tasks.** Input sorted by topic sends a whole group of map tasks to one
  merge task, and spill proposals would pay passes that they do not need. Planning each pass from the
  actual segment sizes handles both.
- **Segment tables inside the task results.** It saves the planner its reads, but puts about 1.7 GB
  into etcd at 200 billion. They are in a summary at the end of the task's object, and a result is 150
  bytes. The price showed at once: the last five plans of a 100M build would each read about 10,000
  summaries while all workers wait, hence `SummaryCache`.

A test with a 4 KB buffer never finished: a pass that concatenates small segments wrote equally small
ones. The buffer now has a floor of 16 MB, 16 times the size that counts as small.

The cluster stage rewrites each partition's vectors contiguously. That is 140 bytes per vector more
to write, and each later round reads them with one to three requests instead of up to 128.

## Recomputing a damaged output

A recomputed output has the same bytes under another key. If a task output could contain a key, as a
manifest does, its result would go stale, and so would everything after it. So no output contains one:
tasks name their inputs by producer, and the planner assembles the manifest. Recomputation then discards
exactly one result.

## Exactly once

| Option | Cost | Chosen |
| --- | --- | --- |
| Shuffle the read-back primaries and join them with the input ids | Two id shuffles; `verify` needs a cluster or memory for all ids | No |
| Shuffle the input ids once to prove them distinct, then compare 128-bit multiset digests | One id shuffle, none for row indices; `verify` streams | Yes |

The first also finds a repeated id only at the end, and the second before any training. Read-back costs
0.3 µs per vector.

## Determinism

Samples are drawn by a hash of the id, and every consumer sorts its rows by another. The lists therefore
do not depend on the row order, the division into files, the fan-out or the memory limit; a test builds
one input both ways and compares all checksums.

## What the tests found

- Arrow reports a short S3 range response as complete and leaves the rest of the buffer untouched, so a
  truncated object is caught by its checksum, not by its length.
- Shutting the AWS SDK down in the destructor of a static object crashed at exit, because the first
  filesystem creates statics that the shutdown uses.
- The brute-force property test failed on collinear vectors under the inner product: recall was 0.856 at
  k = 14, between two fitted values of k. The first guess was quantization, but a retry with more
  precision after a gate refusal gave the same 0.856 with raw lists, and was dropped. The cause was the
  interpolation of very small list counts.

## Later changes

`build-scale.md` has the early deletion of intermediate objects, the fan-out of 256, and what replaced
`SummaryCache`.

## Cost and memory

CPU µs per vector on 1M `sift` rows, one run each on a shared machine. The load changes these figures by
up to a factor of two, so only the microbenchmark in `exact-neighbors.md` isolates a gain.

| State | Total | `assign` | `cluster` to `spill` | `pack` | Calibration |
| --- | --- | --- | --- | --- | --- |
| First complete build | 394 | 58 | 142 | 38 | 132 |
| 8-bit filter, faster encoder, less load | 140 | 8 | 69 | 13 | 39 |
| Learned spilling with seven refinement rounds (`bd1496f`), load about 50 | 364 | 16 | 219 | 26 | 82 |

The last row misses the goal of 150, even if the load doubled it. Refinement and spilling are 200 of it.
A run of that commit on all of `sift` reached its time limit before it finished.

Peak resident memory of a whole single-threaded build with a limit of 640 MiB, before learned spilling:
353 MiB for 1M rows sorted by topic, and 320 MiB for 1M identical rows plus 100,000 others.
