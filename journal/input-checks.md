# Refusing ambiguous input

## Problem

Release 0.2.0 published wrong indexes from ordinary exports, and every check passed, because the checks
compare the index with the input as it was read.

| Input | Result in 0.2.0 |
| --- | --- |
| `part-0.npy` to `part-11.npy` and an id file in numeric order | 10 of 12 parts get other rows' ids |
| A Delta Lake table after 1,000 of 3,000 rows were deleted | 3,000 vectors |
| One of 25 parts still under `_temporary` | 4% of the vectors are missing |
| Ids in `item_id` | Row indices, after a warning |

The options below were compared on the cases of `export_checks_test.cc` and `test_input.py`, not timed.

## File order

| Option | Outcome |
| --- | --- |
| Sort numerically | Right for a loop over `range(12)`, but silently wrong for ids concatenated in `sorted(glob(...))` order, which 0.2.0 read correctly |
| Refuse directories and globs, trust explicit lists | An unquoted glob is an explicit list in the shell's text order |
| **Refuse where consecutive paths increase as text and decrease by number** | Covers both. Padded numbers, id columns and lists in numeric order need no option. |

Text order has two forms: bytes give 1, 10, 2, and a locale that ignores punctuation gives 10, 1, 2.

## Table formats

Reading the log would give the right index, but takes checkpoints, deletion vectors, Avro manifests and
equality deletes for each format; a partial reader would be wrong in just the cases that matter. So
tables are refused. Looking only at the named directory misses `table/data/`, globs and symbolic links,
so every ancestor of every file is checked. Ancestors are probed by name, since listing the root of a
bucket is unbounded. A denied probe is no evidence, because credentials are often limited to a prefix.
Explicit file lists are refused too: a shell glob makes one, and a live file can have a deletion vector.

## Incomplete exports

| Rule | Outcome |
| --- | --- |
| Require `_SUCCESS` | Refuses everything that pandas, NumPy and Hive write |
| Refuse any `_temporary` | Refuses a committed job with a leftover attempt. Trusting any `_SUCCESS` instead accepts a running append. **Comparing their times** separates the two. |
| Refuse any gap in any number | Refuses dates, row offsets, hashes, and Spark's empty partitions |
| **Refuse gaps in dense series, unless committed; always hold `-of-N` to its count** | Chosen. Gaps are judged on the directory, not the selection, so a deliberate subset passes. |
| Refuse every skipped file | Refuses `README.md`. **Only files that look like data** are refused. |

Without a marker or a stated count, a missing first or last part cannot be seen.

## Ids under another name

Choosing the only integer column, or the one that ends in `_id`, would take `category_id` or a unique
timestamp. The build names the candidates instead. pandas stores evenly spaced ids as three numbers in
the file's metadata, so such a file seems to have no id column; the reader presents that range as a
column. Arrow keeps this metadata when a table is sliced, so its length is checked against the rows.

## Text

Id lists and traces share one reader: Arrow splits the fields, and Abseil parses the numbers. Arrow's
typed conversion was dropped because it matches column names exactly. simdjson rejects `NaN`, so a line
that fails is parsed again with `null` in its place; valid lines pay nothing.

Of 100 generated variants of a trace and two id lists, none was misread, but an empty file read as a
list without ids, so a takedown after a failed export would have succeeded. It is now refused.
