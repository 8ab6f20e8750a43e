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

Two cases cannot be decided from names. `week-1-of-52` has the form of `items-1-of-52`, and is refused. Spark partitions without task 0 and without a marker
are either complete or have lost that task; they are built unless a partition directory is empty, and `--expected-rows` detects the loss.

## Ids that change

`"00123"` came back as 123, and -1 as 2^64 - 1. The readers now return each id's value, the scan keeps the range, and the manifest records
whether any was negative. Text that is not the decimal form of its value is refused, as is a range that neither int64 nor uint64 holds.
Id lists still accept `00123`, so that a takedown works on an index that 0.4.0 built from such text.
