# The index space of inner-product versions

## Problem

Under the inner product, rankings do not change if all rows get an offset, or if rows are multiplied by a matrix and
queries by its inverse transpose. Training leaves both arbitrary. But clustering by direction, routing and the stand-in
queries all assume that a row's queries point where the row points. Uncentered `tower` rows took 38 MB per query at 1M
rows instead of 2.3, since only raw lists were centered, and only if the mean was 8 times longer than the offsets.

## Rule

Every inner-product version routes and quantizes A (x - c) for the row x, and A⁻¹ q for the query q. Raw lists keep the
original values, and the answer adds the query's product with c.

- c is the geometric median of a sample, which a few long rows do not move. It is rounded to a power of 2 near an eighth
  of the spread, so that subtracting it from small integers is exact.
- A is the symmetric matrix that gives the directions of rows and of sampled queries equal second moments. Each side's
  moments get 2% of the other's, which limits the condition number to 7, so a direction that the log lacks stays usable.
  No other share was tried. Above 256 dimensions, or without sampled queries, A is the identity.

## Options

The first 250,000 rows and 40,000 logged queries were transformed outside the product, without the 2%, and built by
`local_build_benchmark` for k = 1,000 to 3,000 and 1,000 excluded ids. Cells are the gate's mean lists at k = 1,000 / 3,000,
from one build each. Lists have 12 KiB for `tower` and 8 KiB for `rec`.

| Input | `tower` | `rec` |
| --- | --- | --- |
| As generated; `tower` is nearly centered | 79.5 / 150.8 | 53.7 / 117.5 |
| Times a random matrix with condition number 4 | 114.7 / 200.9 | |
| Minus the median of each component | 80.5 / 152.4 | |
| Minus the mean | | 53.2 / 114.2 |
| Minus the mean, and queries whitened | 75.7 / 138.2 | 55.8 / 117.4 |
| **Minus the mean, and equal moments** | **68.7 / 129.6** | **53.2 / 111.8** |

The matrix was meant only as protection, since [residual-codes.md](residual-codes.md) had found that it does not improve
the codes. It saves 14% on `tower` as trained. Routing and the stand-in queries are the likely cause; that was not isolated.

The product itself, on 1M `tower` rows, before any change of the training:

| Input | k = 1,000 | 1,700 | 3,000 |
| --- | --- | --- | --- |
| `--keep-mean` | 108.0 | 145.2 | 206.1 |
| Centered | 107.9 | 145.9 | 206.6 |

Scales, and a common offset under `l2`, needed no change. `CostInvarianceTest` covers all of these.

## What is left in the codes

At k = 2,000, for 200 unseen queries, the lists that each reads were encoded again and scanned. Precision is -log2 of
the RMS error at ranks 1,000 to 3,000, relative to the distance between ranks 300 and 3,000.

| | `tower`, 1M | `rec`, 250,000 | `text`, 300,000 |
| --- | --- | --- | --- |
| Lists; entries; distinct rows | 167; 47,900; 35,700 | 87; 18,700; 11,900 | 58; 12,500; 8,200 |
| Recall with exact distances | 0.9133 | 0.9186 | 0.9078 |
| With 4 bits per dimension | 0.9048 | 0.9145 | 0.9066 |
| With 3.5 bits | 0.8989 | 0.9106 | 0.9048 |
| Precision of 4 bits over 3.5 | +0.36 | +0.44 | +0.43 |
| At 4 bits, each entry takes the best of 3 scales | +0.09 | +0.10 | +0.09 |
| Of 6 scales | +0.13 | +0.15 | +0.14 |
| Of 16 scales | | +0.18 | +0.18 |
| An isotropic share of 0.1 in the bit allocation | -0.07 | -0.02 | -0.01 |
| Second layers with a 12% smaller scale | | +0.01 | +0.01 |

A query scans 6 to 24 entries for each result, so the contents of the lists matter more than the codes. The guess that
equal moments would call for a less isotropic bit allocation was wrong.

None of these is in the product; the [six scales](residual-codes.md#the-best-of-several-scales) were tried. They need no change of the format or the scan. They are worth about a sixth of a bit per
dimension, or 3 to 4% of an entry, and raise the encoding from 1 to 3 µs per entry. Entries shrink only by 32-bit words,
and at equal size the recall rises by 0.0003 to 0.0017.
