# Missing shard directories and partitions that start with `_` lost rows

**Found by** an independent tester of the clients (a model), as leads.

**How it showed.** An export without `shard-2-of-3/` was accepted, and `day=2/_bucket=1/` was omitted without a warning.

**Cause.** Only the names of files were counted, and every name that starts with `_` was taken for a marker.

**Fix.** Directories whose names state a part count are counted like files, if their parent is listed. After a tester (a model)
tried the fix, one with only side files at any depth counts as missing. A year, as in `week-1-of-2027`, is no part count, nor is
a partition's value unless it is zero-padded or its column is named like `shard`. A partition that starts with
`_` is refused unless a visible partition is beside it. It is not read, since renaming is a common way to hide a partition.

A shard of which only `_SUCCESS` was copied was at first accepted as empty, and a test asserted that. The two have the same files, so both
are now refused, also under a name without a count such as `shard-3`. A shard with a vector file without rows is built, and so is an
input with an empty partition such as `hour=3`.

**Cost.** An empty shard without any vector file needs `--allow-incomplete-export`. So does a complete export whose directories only look like
parts, as `week-1-of-52` or `epoch-3-of-10`, or have different prefixes. A list of accepted prefixes was tried first, and published
exports without `items-05-of-12`. An exception for `week` has the same defect: two complete weeks have the names and bytes of a year's export
whose copy stopped after two, so any rule that accepts one accepts the other. The refusal therefore stays.

**What remains.** Names such as `shard_id=2-of-3` and `ITEMS_2_OF_3` are not counted, and without a part count a lone marker in a subdirectory (`shard-2/out/_SUCCESS`), in `worker-2` or `batch_2`, or under a parent without selected files is accepted.

**Tests.** `ExportChecksTest.CountsDirectoriesThatStateThePartCount`, `RefusesAShardDirectoryWithAMarkerAndNoVectorFile` and `RefusesToIgnoreThePartitionsOfAColumnThatStartsWithAnUnderscore`.
