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

## The stages of 0.5.0

| Stage | One task for | Work |
| --- | --- | --- |
| `pin` | The build | Lists the input files, records their sizes and times, and samples `--queries` |
| `route-writes`, `merge-writes` | As `scan`, 16 MiB of the log, or a bucket of ids | Only with writes: send each row and each write to the bucket of its id, and store the live rows. `pin` then repeats with those |
| `scan` | 15,000 or more rows; whole Parquet row groups | Validates every row, computes the digests, draws the samples |
| `check-ids` | 2 million ids | Finds repeated ids. Skipped when ids are row indices. |
| `check-space` | The build | Compares the embedding spaces of the input, the queries and the served version |
| `train` | The codec, the tree, 500 queries | Chooses precision and list size, trains the partition tree, bounds each query's exact neighbors |
| `route-sample`, `train-partitions`, `build-tree` | A coarse cluster | Train the tree in two levels, above about 25 million vectors |
| `assign` | As `scan`, or 100,000 logged queries | Sends each vector and each training query to its partition, and finds the calibration queries' exact neighbors |
| `store-rows` | A partition | Writes its stored vectors and a sample of them |
| `search` | A partition | Synthesizes training queries, and sends each to the partitions that may hold its results |
| `size-lists` | A sample of a partition | For a fleet, chooses the copies with which the hot lists fit on a node |
| `cluster` | A partition | Measures each vector's demand, clusters the vectors into lists, and tells each query the scores of its results |
| `price`, `trial` | A partition | Rounds that measure each query's need, set the lists' prices and train their routing vectors, from the choices of an eighth of the vectors: two up to 200,000 vectors, four below a million, then twelve |
| `spill` | A partition | Proposes each vector to the lists that its queries read, across partition boundaries |
| `pack` | A partition | Fills and encodes the lists |
| `verify` | A partition, the router, the partition graph | Reads every list back, and compares it with the rows of its ids |
| `shard` | The build, a partition | Designs the overlapping shards from the query sample, and meanwhile reads the stored vectors back |
| `measure`, `calibrate` | 1 to 100 queries | Up to five rounds that fit the probe model and apply the recall gate |
| `shuffle` | 256 segments or 128 MB | An extra pass after any stage that sends to more than 256 destinations |

A compaction replaces the stages that train by `read-entries`, which reads the old lists.

Beyond 30 million vectors a task takes several partitions: fewer if many queries need them, and toward the
end of a stage. If no probe count reaches the recall target, the build calibrates again with fewer skipped groups, twice at
most. Then `raise-precision` adds bits and the build repeats from `cluster`, with the initial skipped
share, at most four times and last with the raw encoding. `--bits-per-dimension` turns that off. With the raw encoding, a last
calibration scores eight times the groups and tries eight times the lists.

1. `check-ids` proves that the input's ids are distinct, and `scan` sums a 128-bit digest of them.
2. `verify` decodes the stored lists, sums the same digest of their primary entries, and checks that
   the routing data covers every list, and that any precise lists hold each primary's id once.
   `shard` sums a digest of the stored vectors.
3. No manifest is written unless both digests equal those of the input.
4. Nor is one written unless each entry has its own vector and attributes. `verify` encodes every list again
   from the rows of its ids, and compares the bytes. Those rows are the partition's stored vectors and the spill
   copies that it received, and a third digest proves that the copies are stored vectors of other partitions.
5. With writes, further digests prove that the buckets received each row and each write once, and that the version
   stores exactly the live rows that they produced.

`flashvec verify INDEX` repeats steps 2 and 3 on a stored version, checks the write log after it, and counts the live rows.
`flashvec export-ids` writes their ids. Both hold the written ids in RAM. They run on one machine, whose bandwidth to the store bounds them: `verify` reads
the whole version, and `export-ids` only its lists. A `.u64bin` file holds fewer than 2^32 ids, so `export-ids`
refuses a larger version.

| Event | Result |
| --- | --- |
| A non-finite value, a zero vector under cosine, a wrong dimension, a truncated file | The build fails, naming the file and the row |
| A repeated id | The build fails before training, naming the id and both files and rows |
| An input file, even an empty one, changes size or modification time, or is deleted, before the last stage | The build fails, naming the file |
| Its rows change between `scan` and `assign` with the same size and time | The same; `assign` compares a digest of the rows |
| The export is unfinished, or its ids are ambiguous | `pin` refuses it |
| A file is added to an input directory after `pin` | It is not part of the snapshot |
| A task output is missing, truncated, corrupt, or that of another task | Its first reader names the task, which runs again |
| It then gives another result, as `pin` does after its files changed | The build fails, naming the stage |
| An object that the controller wrote for a stage is lost | The stage is planned again |
| A worker loses, repeats or swaps rows, or writes malformed records, under valid checksums | The build fails, at the latest on the digests |
| A stored version is damaged | `flashvec verify` names the object. No node loads a damaged object; damage to the stored rows, which nodes do not read, fails audits and rebuilds |
