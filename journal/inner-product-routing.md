# Clustering and routing for inner product

[demand-training.md](demand-training.md) has since replaced the choice of copies that this entry describes.

Under inner product a few long vectors answer most queries, and Euclidean neighborhoods say little
about which vectors a query needs. Figures are as in [spilling.md](spilling.md), on one million
generated 64-d vectors with the generator's queries, which come from another distribution. Norms are
log-normal with sigma 0.25 (the preset) or 1.

[list-ranking.md](list-ranking.md) later changed the score of finished lists. Here, a list's score is
-q.c - 3 r / sqrt(D) for the unit-length query q, the centroid c and the radius r.
It does not depend on the query's norm and needs no sign.

| Spilling | Sigma 0.25 | Sigma 1 |
| --- | --- | --- |
| Euclidean SOAR (commit 79b940f) | 124 / 248 | 127 / 334 |
| Euclidean SOAR with prices, not converged | 176 / 340 | 295 / 587 |
| Learned from Euclidean neighborhoods | 316 / 579 | 406 / 732 |
| Learned from squared distance minus squared norm, prices as for L2 | 121 / 264 | 200 / 467 |
| + a low total demand does not lower prices, and larger price steps | 82 / 177 | 210 / 534 (1) |
| + training queries scaled to unit length, centroid refit 0.3 | 64 / 147 | 95 / 191 |
| + training optimism 1.5 instead of 3, half the assumed read count | not run | 77 / 161 |

(1) Also with a looser limit on cluster sizes.

The code uses the last but one row with a training optimism of 2. Against SOAR that row reads 48% and
41% fewer lists on the preset.

## What failed

- **Reusing the Euclidean training.** Euclidean hubs are the short vectors, exactly those that no
  query needs, and they took the copies.
- **One price level for all lists.** Lists of short vectors have no demand at any price. The total
  never reached its target, so prices kept falling and the useful lists overflowed.
- **Clustering in another space.** With norms raised to a power before clustering, SOAR with prices
  needed 277 lists at power 0.5, 176 at 1 and 157 at 1.5. With learned spilling the gain vanished: 82,
  81 and 89 at powers 1, 2 and 3. Partitions also lost their balance, so clustering is plain Euclidean.
- **Less or more optimism.** On the preset, 2, 3 and 4.5 standard deviations need 67, 64 and 69 lists.

## Limits

- Lists that no query reads are not filled: the mean list is 54% full on the preset and 17% at sigma
  1. They take flash, not reads. Fewer lists for short vectors would save that space.
- At sigma 1 the largest partition, that of the shortest vectors, has 3.8 times the mean size.
- Training directions are those of the base vectors. If all scores are negative, queries need the
  short vectors, which have no copies. A unit test shows that routing still finds them.
