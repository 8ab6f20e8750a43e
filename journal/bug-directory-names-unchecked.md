# Missing shard directories and partitions that start with `_` lost rows

**Found by** an independent tester of the clients (a model), as leads.

**How it showed.** An export without `shard-2-of-3/` was accepted, and `day=2/_bucket=1/` was omitted without a warning.

**Cause.** Only the names of files were counted, and every name that starts with `_` was taken for a marker.

**Fix.** Directories whose names state a part count are counted like files, if their parent is listed. After a tester (a model)
tried the fix, one with only side files counts as missing unless it has `_SUCCESS`. A year, as in `week-1-of-2027`, is no part count, nor is
a partition's value unless it is zero-padded or its column is named like `shard`. A partition that starts with
`_` is refused unless a visible partition is beside it. It is not read, since renaming is a common way to hide a partition.

**Cost.** A complete export is refused if its directories only look like parts, as `week-1-of-52` or `epoch-3-of-10`, or have different
prefixes. A list of accepted prefixes was tried first, and published exports without `items-05-of-12`.

**What remains.** A shard of which only `_SUCCESS` was copied looks like an empty one. Names such as `shard_id=2-of-3` and `ITEMS_2_OF_3` are not
counted. `tests/test_known_issues_input.py` shows the first case and the cost.

**Tests.** `ExportChecksTest.CountsDirectoriesThatStateThePartCount` and `RefusesToIgnoreThePartitionsOfAColumnThatStartsWithAnUnderscore`.
