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
| **Those, one rule for gaps, and an optional `--expected-rows`** | Chosen |

The gap rule lost its list of key words, its date patterns, its density thresholds and its cases for other names that count from 1, appended jobs, single partitions and hexadecimal
counters, as did the check of a shard directory with only a marker. Those exports now need `--expected-rows`, like one without its last part.

## Ids that change

`"00123"` came back as 123, and -1 as 2^64 - 1. The readers now return each id's value, the scan keeps the range, and the manifest records
whether any was negative. Text that is not the decimal form of its value is refused, as is a range that neither int64 nor uint64 holds.
Id lists still accept `00123`, so that a takedown works on an index that 0.4.0 built from such text.
