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
1.01 MB. The recall tests have not run with that limit, so it is still five.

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

## Not tried

Training for each frequent value. An index of attribute codes without vectors, which would need a
dependent read. Calibrating disjunctions, which now get the margin and the checks of fragmented filters.
