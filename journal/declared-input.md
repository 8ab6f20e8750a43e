# The caller declares the input

## Problem

Release 0.4.0 decided by itself which files of a directory were rows. It opened each file that it could not read, searched
text, JSON, tar and compressed data for vectors, and compared a sample with the input. Each round of testing found another form
that the search missed (`b.csv.zip`, `b.tar.xz`, a table whose last component is constant, rows with a large common offset). Each
lost rows with only a warning. The same held for ids: names and the share of distinct values decided whether a column might hold them,
and ids in an attribute named `offer` became row indices.

The wrong guess behind a dozen fixes was that the remaining forms were few. The set of formats is open, so no search is complete.

## Options

They were compared on the cases of the former tests, not timed.

| Files | Outcome |
| --- | --- |
| Add codecs for xz and zip | Closes two cases of an open set, with more code |
| Refuse every file that is not read | No row is lost, but a directory with a `README.md` needs an option |
| **Refuse, except for a fixed list of names and `--exclude`** | No row is lost. A directory with `config.json` or `labels.csv` needs one option, which the error spells out |
| Also read every `.json` file | Rejected: `{"mean": [...]}` beside `a.npy` is a valid row, and would shift the row indices |

| Ids | Outcome |
| --- | --- |
| Exempt attributes with repeated values | Needs a sample and a threshold, and a daily job could start to fail as its data changes |
| **Refuse any other column** | Depends only on the schema. `--row-index-ids` restores the old result |

| Completeness | Outcome |
| --- | --- |
| Require `--expected-rows` or a manifest | Exact, but a first build from a plain directory would fail |
| Only markers, manifests and `-of-N` | Would publish `data_0`, `data_1`, `data_3`, which 0.4.0 refused |
| Those, one rule for gaps (a series starts with 0 and 1 or 2, or follows a word such as `part`), and an optional `--expected-rows` | Tried in 66d0848, and wrong in both directions |
| Decide by the density of the numbers alone | Impossible: `data_{0,1,2,9}` (4 of 10) has lost parts, and the denser `category_{1,2,7}` (3 of 7) has not |
| **The rules of 0.4.0 for names, and an optional `--expected-rows`** | Chosen |

The wrong guess behind the single rule was that `--expected-rows` replaces the other rules. It is optional, so a job without it lost rows
with no error: `data_{1,2,4}`, a gap in one partition or appended job or among hexadecimal names, a shard directory with only `_SUCCESS`, and a file
that exists only in `_tmp/`. The rule also refused valid inputs: `items-store-{0,1,40}`, `week-1-of-2027` and `c=part-1-of-2`. The tests did not show it,
because those cases had been deleted with the rules; a review of their diff did. With the cases restored, 9 of 23 tests of `export_checks_test.cc` failed.

Only the word before a number tells a key from a counter, so the list of key words is needed. An unknown word counts as a counter, which costs an
option and loses no row. The `.crc` file of a missing part needs no rule for part numbers: the rule for checksums refuses it.

Two cases cannot be decided from names, and both are refused. `week-1-of-52` has the form of `items-1-of-52`. Spark partitions without task 0 and
without a marker are either complete or have lost that task. Release 0.5.0 built them, which [lost rows](bugs/incomplete-exports-published.md); they now need `--expected-rows`.

## Ids that change

`"00123"` came back as 123, and -1 as 2^64 - 1. The readers now return each id's value, the scan keeps the range, and the manifest records
whether any was negative. Text that is not the decimal form of its value is refused, as is a range that neither int64 nor uint64 holds.
Id lists still accept `00123`, so that a takedown works on an index that 0.4.0 built from such text.

## The checks in detail

### Which files are read

A directory is read recursively, through symbolic links. A glob has `*`, `?` or `[...]` in any component, and the
component `**` matches any number of directories. Only these files are omitted:

- Hidden files and directories, whose names start with `.` or `_`.
- `README*`, `LICENSE*`, `*.md`, `*.crc`, `*.md5`, `*.sha256`, `*manifest` and `*_$folder$`, unless they have the extension of a vector file.
- The file of `--ids`.
- Whatever matches an `--exclude GLOB`.

Every other file is read, or fails the build. `--exclude` may be repeated, and is compared with the end of the path of each file
and directory: `'*.csv'` omits those files at any depth, `logs` omits a directory, and `'logs/*.json'` some of its files.

JSON may be rows or metadata. A `.json` or extensionless JSON file is therefore read only if it is named like `part-0`, if `--input`
names it, or if the directory or glob has no other kind of vector file. Otherwise it fails the build. So does a directory such as
`_bucket=1`, which Spark would read: name it in `--input`, or exclude it.

The same rule holds for `--queries`. A build applies `--exclude` to them only if one of their files cannot be read, so
`--input data --queries data/log.npy --exclude log.npy` works.

### Complete exports

A directory does not show that its last parts or a whole partition are missing. Pass the row count that the exporting job reports
as `--expected-rows N`, and the build fails on any other count. Without it, such an export is built, unless it is
over 5% smaller than the served version.

These signs of an incomplete export fail the build in any case. `--allow-incomplete-export` overrides them.

| Sign | Example |
| --- | --- |
| Uncommitted output | `_temporary` without a later `_SUCCESS`; a Databricks part without its `_committed_*`, or one that a later commit has removed |
| Fewer files or directories than their names state | `a-00003-of-00025` |
| Without `_SUCCESS`, a gap in the file numbers of an export, a partition or an appended Spark job | `data_1`, `data_2`, `data_4` |
| Without `--expected-rows`, a directory with a marker at any depth and no vector file | `shard-1/out/_SUCCESS` beside `shard-0/a.npy` |
| A missing file that a manifest of up to 16 MiB lists | Hadoop's `_SUCCESS`, Parquet's `_metadata`, Databricks' `_committed_*`, Redshift's `manifest` |
| A file that exists only as a checksum or temporary copy | `.a.parquet.crc`, `.a.parquet.Ab3xYz`, `.~tmp~/` |

Dates and sparse keys, such as `store-0`, `store-1` and `store-40`, may have gaps, and `week-1-of-2027` states no part count. But `week-1-of-52` is named like
a shard, so an input with fewer than 52 weeks needs `--allow-incomplete-export`. A partitioned Spark export may lack `part-00000`, because a task without rows writes no file.
Without `_SUCCESS`, it then needs `--expected-rows`.

A marker, checksum or manifest that is over 30 minutes older than the parts belongs to an earlier job, and is ignored. A glob or `--exclude` may
select a subset of a complete export, and a single named file is not checked.

### Other refusals

| Input | Why | What to do |
| --- | --- | --- |
| `part-10` sorts before `part-2`, and the ids come from `--ids` or are row indices | The ids may follow either order | `--file-order numeric` sorts all files with numbers by value. `--file-order listed` keeps the order of `--input`, with directories and globs sorted bytewise, as by Python's `sorted` |
| A path into a Delta Lake, Iceberg, Hudi, Paimon or transactional Hive table, or a Spark streaming sink | Its files keep deleted and replaced rows | Export the current rows to a plain directory. `--allow-table-files` reads the files as they are; for Iceberg, add `--exclude metadata` |
| The only list of numbers is beside a nested list, or beside a column such as `embedding` that holds text, bytes or null | The list may be something else, such as a bounding box | Convert that column to flat lists, or pass `--embedding-column`. In a build's `--queries`, name the right column `query` |
| Only some files have their vectors in a column such as `user_embedding` or `query` | They are probably not items | `--exclude` them |
| A file of `--queries` is among the input files, and is not a numbered part of their series | Queries would be indexed | `--exclude` it. To index it, pass a copy as `--queries` |
| A `--queries` file has vectors both in `--embedding-column` and in another column | The first may hold the clicked items | Export only the column of the queries |
| Parquet files were concatenated, as by `cat` or `hadoop fs -getmerge` | The footer describes only the last | Pass the separate files |
| A file is selected twice, also through a link such as `latest` | Its rows would be repeated | `--exclude` the link |

`search` checks its `--queries` likewise, and takes `--exclude`, `--file-order` and `--allow-incomplete-export`.
In Python, the options of a build are `exclude=`, `expected_rows=`, `file_order=`, `row_index_ids=`, `allow_table_files=` and
`allow_incomplete_export=`. In gRPC they are `StartBuildRequest.input_options`.

### Id lists and traces

`deny --ids`, `allow --ids` and `search --exclude-ids` read one file of at most 10,000,000 ids:

| Format | Ids |
| --- | --- |
| Text | One per line. An empty file, or one with only an error message, is refused; a list without ids is a header such as `id` or `item_id` alone. Without a header, `--id-column` is refused unless it is `0`. |
| CSV with a header, Parquet | `--id-column`, the id column of the index, `id`, or the only column unless it is an attribute. An unnamed pandas index is the column `__index_level_0__`. |
| `.npy`, `.u64bin` | As for a build |

Text and CSV, including the trace of `bench --trace`, are UTF-8, delimited by commas, semicolons, tabs or
`|`. Spaces around fields, blank lines and lines that start with `# ` are ignored, as is the letter case
of default column names. An id such as `1.23457E+18` or `17.0` is refused: it may have been rounded.
A quoted field may span lines. One that is never closed, or whose lines look like further rows, is refused.
So is a `# ` line that has all fields and an integer, unless the first column is `id`.

Name the column `id` when you write a list with pandas, because two of its layouts look like other lists:

- An unnamed `Series` gets the header `0`. A file that starts with `0` needs `--id-column 0` or `--no-header`.
- An unnamed index that counts from 0 may be ids or row numbers. Beside a column such as `seller_id`, it needs `--id-column`.

### Partition directories

A column that a file lacks may be a directory of its path, such as `country=us`; its value is then an integer,
`true` or `false`, or else a string. If the directories of a column differ in type, as `month=09` and `month=10` do,
all are strings. The type in the served version is kept if it can represent all values. Otherwise the build warns, and fails
if the directories differ in type.
If the other files of that directory store only other values, as below `country=all`, the missing column is null, with a warning.
`NULL` and `__HIVE_DEFAULT_PARTITION__` are null. A version stores the attributes with its rows, so
`rebuild` keeps them.
