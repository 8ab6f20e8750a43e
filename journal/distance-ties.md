# One definition of a tie, and the queries that float32 cannot rank

**Problem.** Nodes compute distances in float32. The gate, the audit and `bench` scored them in float64, where only equal
distances tied, and cosine distances were first rounded to 20 bits. Two faults followed.

- Rows with a copy that differs only by rounding failed a default build, although a scan of every raw row was as good as float32 allows.
- Queries whose distances all round to a few values were answered with arbitrary rows.

A sweep of norms and offsets found the extent: 3,000 Gaussian rows of 32 dimensions, 100 queries, k = 10, recall against float64.

| Case | 0.4.0 | Now |
| --- | --- | --- |
| `l2`, queries times 1e4, residual codes | 0.628 | 0.997 |
| `l2`, queries times 1e7 | 0.048 to 0.072 | Refused |
| `l2`, rows offset by 1e6, queries not | 0.002 | Refused |
| `cosine`, the same | 0.072 | Refused |
| `ip`, queries times 1e-44, residual codes | 0.057 | Refused |
| `l2` or `ip`, all vectors times 1e-23 | The gate fails without a cause | The build fails before it writes a list, and names the norms |
| All vectors times 1e-18 or 1e14, or offset by 1e5 | 0.91 or more | At the target |

## The tie

Two distances tie if they differ by at most 2^-20 of their magnitude, plus the error of terms that underflow (`distance_ties.h`). A scan sums
at most 256 terms at once, and independent rounding errors of 2^-24 grow with the square root of that count.

| Option | Result |
| --- | --- |
| Round every distance to a grid, as cosine did | Not built. Ties stay transitive, but near duplicates on both sides of a grid line are misses: by estimate 5% to 9% of k = 1 at the worst noise level |
| The worst-case bound, 256 x 2^-24 | Not built. It would refuse queries at a sixteenth of the norm, where the measured recall is 0.997 |
| Every row within the width of the k-th is a hit | Not built. The rows that replace those of unread lists are the next in rank, so a wide tie would hide real misses |
| **A farther tie replaces only a missing neighbor that also ties** | Chosen. Equal distances count as before |

Under `ip`, rows far from the origin are ranked by their offsets from their mean. The scorers subtract the same term, or else all such rows would
tie and any answer would pass. Over 16,384 ties with unequal distances have no uniform sample, so the unlisted ids count as ties there.

## The refusal

A node summarizes the version's row sample by its median and by the radius of 99% of the rows. Formats 1 and 2 have no sample, and use list
centroids. From these and the query follow the magnitude of its distances and their standard deviation. The query is refused if that deviation is under 8 tie
widths. Under `l2` that is at about 260,000 / sqrt(dimension) times the radius.

- A limit of 32 widths was tried first. It would have refused queries times 1e5 by a wide margin, which raw lists rank with a recall of 0.966. An offset of 1e6 gives 0.698.
- A test of the answer's own distances cannot tell a hidden order from duplicates or from orthogonal sparse rows, which must be answered.
- The largest row norm, stored by the build, would miss offset rows and every stored version.

**A wrong guess.** The first row of the table looked like the same rounding, but raw lists had 0.997 there. The 16-bit transforms change a distance by
2^-16 of itself, differently for each transform, and the error estimate included that only under `ip`. With the term, such a query reads the precise lists.

**Limits.** Rows that all differ only in the last bit of their components count as duplicates. Under `cosine`, with an offset of 1e7, their normalization
alone lowered the recall against float64 to 0.52, so [the build now refuses them](bugs/cosine-offset.md).

**Tests.** `tests/test_distance_resolution.py`, `RecallScorerTest`.

## The limits of a query

A query is refused with `INVALID_ARGUMENT` if its distances to most rows would nearly tie. The message names the norms.

| Cause | Limit | Remedy |
| --- | --- | --- |
| Under `l2` or `cosine`, the query is very far from the rows | About 260,000 / √dimension times the radius of the rows | Scale and center queries like the rows |
| The distances underflow | They differ by under about 5e-41 | Multiply the vectors by a constant |
| A component is too large | 1e15 | Divide them by a constant |

A build fails if most of its sample queries would be refused. Rows that differ only in the last bit of their components count as duplicates.
