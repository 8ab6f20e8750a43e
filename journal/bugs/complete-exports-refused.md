# The stricter checks refused complete exports that 0.3.0 built

**Found by** independent testers of the input fixes (models).

| Export | Cause | Fix |
| --- | --- | --- |
| Partitions of Ray (`7_000002_000000-0`) or of `rank2`, where a task had no row of a small partition | Only the numbers of Spark, Hive and Dask were pooled over partitions | So is any number that a file counter follows, or a word such as `rank` precedes |
| Spark partitions with only parts 7, 12 and 137 | Two close numbers made a series | Sparse numbers across partitions are no series, as in 0.3.0 |
| A manifest with absolute paths into `us/`; an indented `stats.json`; `{"embedding": [1200, 8]}` | The new checks knew only partition directories, and took both files for rows | Any subdirectory is resolved, and neither file is a row |
| `category_1`, `_2` and `_7` | Likewise | Sparse numbers after a common name of a key column are keys |
| JSON metadata named `20270108_manifest` | A leading digit made it a part | It is a part only with vectors in two rows, or beside a part of a similar name |
| `{"mean": [...], "std": [...]}` on one line | The line counted as a row | Up to 16 vectors with such names are statistics in any layout |
| A dangling link `debug.log` | Any link may be an unmounted directory | One with the extension of a log, script or configuration is skipped |
| `groundtruth.npz` beside the queries of `search` | `search` got the checks of a build, for which `.npz` is data | The usual names of ground truth are skipped |

`category_{1,2,7}` and an interrupted `data_{1,2,7}` differ only in the word, so no rule without a list of words can tell
them apart. An unknown word is refused, since the other error would lose rows silently.

Spark's dynamic partition overwrite writes no `_SUCCESS`, so an empty task among dense numbers looks like a lost part.
0.3.0 refuses that export too, unless the task is the first. Accepting every missing part 0 again was undone, since a tester
(a model) then had 1,800 of 2,400 rows published. Two layouts are now told apart:

| Layout without part 0 | Result | Why |
| --- | --- | --- |
| One task wrote each partition, as after `repartition("country")` | Built, unless a partition directory is empty | A hash assigns the tasks, so with m values and n tasks a complete export lacks part 0 with probability (1 - 1/n)^m. A loss would be that of a whole directory, which no writer's names reveal in general |
| A partition has files of several tasks | Refused; the message names `_SUCCESS` | A job that fails under Hadoop's second commit algorithm leaves the same names, so the right result cannot be known |

The second layout stays refused.

**Test.** `ExportChecksTest.AcceptsKeysAndTaskNumbersWithGaps`, `SkipsJsonStatisticsAndShapes`, `SkipsOneLineOfStatisticsButNotManyRowsOfThatName`,
`RequiresPartZeroOfSparkPartitionsOnlyIfOneOfThemMayLackIt` and
`FindsTheFilesOfAManifestInSubdirectoriesOfAnyName`; `InputListingTest.SkipsNumberedJsonMetadataWithoutAnExtension`.
The cases of skipped files were deleted with [that search](../declared-input.md).
