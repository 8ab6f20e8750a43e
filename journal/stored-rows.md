# Keeping the original vectors

Recalibration, `reshard` and the rebuild after drift read the version's input files. A daily job
overwrites its export, so all three failed within a day, and recall stayed at 0.79 after a drift.

The options were compared on paper. Sizes are multiples of the input.

| Option | Extra bytes written | Kept | Outcome |
| --- | --- | --- | --- |
| Copy the input files | 1 | 1 | Every reader would parse Parquet or JSON again |
| Keep the outputs of `assign` | 0 | 1, plus neighbor candidates | A partition is scattered over all objects |
| Have `pack` write its primaries' vectors | 1 | 1 | A further copy at the build's peak |
| **Keep the outputs of `cluster`** | 0 | 1, plus list centroids | Already contiguous by partition, and in the input's element type |

A `Snapshot` message describes the kept segments as if they were input files. So `scan`, `assign`, the
audit and `bench` read either through one function, and a version of format 1 or 2 differs only in which
snapshot its manifest leads to. A rebuild from the segments gives the same list checksums as the first build.

The table of segments is an object of its own, because nodes load the manifest and 200 billion rows have
over 5 million segments. The manifest repeats only the object keys, at most 8,192, for the garbage collector.

The id digest does not prove that the vectors are intact: a component changed under a repaired checksum
leaves it equal. So `verify` also digests ids with their vectors, which costs one more read of the rows.
