# Access paths of attributes

With six attributes, only the first two had value lists, and conditions on the others read 9 to 200 times the bytes of a plain
query. All figures are from `benchmarks.check_filters` on the first 500,000 rows of `rec`, with 200 queries, in one run each.

## Which attributes get value lists

Value lists now omit the values with at least 35% of the rows, so a boolean that is false for 10% takes a tenth of a copy. They may
also replace three of the eight copies. The two builds also differ by unrelated commits.

| Bytes relative to a plain query | Before | After |
| --- | --- | --- |
| Plain query | 0.953 MB | 0.943 MB |
| One `country` with 10%; a `price` range with 10% | 2.06; 2.82 | 2.16; 2.91 |
| One `brand` with 10%; a boolean with 10% | 8.98; 9.17 | 2.08; 2.01 |
| `topic` with 10%, 1%, 0.01% | 21.5, 38, 107 | 2.76, 1.75, 0.20 |
| `brand` and `price`, 0.01% | 4.19 | 1.66 |
| An `$or` for 50% | 2.93 | 3.71 |
| Two `tags`, for which no room was left | 204 | 155 |

With four copies instead of five, `tags` also gets value lists and falls from 155 to 0.50, while a plain query rises by 7% to
1.01 MB. The limit is now four. I looked for that copy elsewhere, on a million rows, and found none: value lists take 1.44 copies for
each entry where 1.5 are assumed, and all lists but the precise ones take 545 of a replica's 575 bytes.

## Shared value lists

Six numeric attributes need 9 copies, and `rec` has 8 to give. These options were compared on paper, for partitions of 230 value lists:

| Option | Flash | Lists of each partition for one rare value | Outcome |
| --- | --- | --- | --- |
| None | | About 730 | The whole index |
| Three copies for plain queries | In the budget | 6 | Taxes every query, for one more attribute |
| Spare drive space | 70 bytes for each entry, beyond the budget | 6 | The centroids would also exceed the RAM limit |
| An index from a value to its ids | 8 bytes for each entry | One dependent read for each match, in all | 13 times a plain query at 2,000 matches, and no ranges |
| **A grid of two or three attributes in one copy** | None | 15 or 38 | Built. It has no division by position, so wide ranges cost more |

On a million rows of `tower`, one pair made room for `tags`. The two builds also differ in their range of k:

| Bytes relative to a plain query | Without sharing | `topic` and `brand` share |
| --- | --- | --- |
| One rare tag | 118 | 0.2 |
| One rare `brand` and a `price` range | 1.1 | 2.3 |
| One `brand` with 10%; `topic` with 10% | 1.9; 3.7 | 3.2; 4.7 |

A list attribute cannot be part of a grid, since each element needs its own entry, but pairs of scalars make room for it. With more than
about four elements in each row it still gets none. Only the index of ids would fit then.

## Disjunctions

An `$or` had no access path. It now reads the value lists of all its operands, if each has some and together they cover under 35%
of the rows. A row in two of them is merged like any other copy.

## Conjunctions of wide conditions

Three conditions of 10% leave 1,000 of a million rows, and the query reads all 750 value lists of one of them, five times a plain query. That is the
roofline of a layout by one attribute: 1.3 matches in each list. An exact index of the rows would still read 550 of those lists, or 1,000 rows by id.
Only a copy divided by all three attributes reaches twice the plain bytes, and six attributes have 20 such triples.

## Copies for frequent values

The guess was that value lists could inherit the trained copies: cluster a partition's trained lists by their centroids, and merge the
matching entries of each cluster into one list. An offline experiment counted the lists for a mean recall of 0.93 at k = 2,000, with
exact distances and one independent value with 10% of the rows.

| Lists | Copies | Lists read |
| --- | --- | --- |
| The trained lists, scanned | | 1,046 |
| Value lists by bisection, as built | 1.05 | 187 |
| With other biases, or refined by k-means | 1.05 to 1.07 | 181 to 190 |
| Merged trained lists, with the best of three kinds of centroid | 1.8, 2.9, 4.6 | 226, 239, 219 |

Merged copies were worse than none, so they were dropped. Copies would have to be trained at the filter's own depth. One copy needs
1.6 times the plain bytes for 0.93; the margin of calibration, to 0.95, makes that 2.1.

## Correlated attributes

A `topic` range for 10% reads 2.6 to 5.9 times a plain query, and one `brand` 1.6 to 3.2 times. Their rows are far from most queries, where the
scores of the lists differ little: on `text`, `topic` reads 642 lists, and its rows fill about 740. Without copies that are trained for distant queries, the
roofline is near all of a filter's own lists. One independent value on `text` misses 1.5 times by its further batches, which a quarter of the queries take.

## Not tried

Training for each frequent value. [A better prediction](attribute-filters.md#absolute-score-gaps) recovered most of the margin
instead. Bands of one list for integers that are only compared for equality. Calibrating disjunctions, which now get the margin and the checks of fragmented filters.

## The rules in detail

These are the rules of release 0.5.0.

An attribute can have *value lists*: one more copy of the rows, divided by its values, in the flash of about 1.5
copies. A query reads them if its filter matches under 20% of the
rows near it, and requires a condition on that attribute, or an `$or` of such conditions. Without them, a filter for a share s of the rows reads
about 0.7 / s times the bytes, and more if they are far from the query.

| Attribute | Has value lists |
| --- | --- |
| That of `--selective-attribute` | Always, if necessary in place of copies. Each value has its own lists, or shares one with adjacent values |
| The others | While all replicas stay within the flash budget with at least four copies, which is about five attributes at 64 dimensions. Those with rare values and few entries come first, and otherwise the order of `--attribute-columns` decides. Nulls and values with over 35% of the rows take no room; a list takes it for each element |
| Further ones with rare values | In a copy that two or three of the last scalar attributes share. One value then needs about 15 or 40 lists of each partition, instead of 1 for a string and 6 for a number |

To size a fleet, give `plan` a `bench` run of the index with its attributes and a typical `--filter`.
