# Ranking a query's lists

A `sift` query reads 150 lists of 263 entries for 1,000 results, and finds most results several times.
The lists were ranked by their distance from the query, although what matters is what a list adds to
the others. The question was whether a better order fits into one centroid and one bias for each list.

Unless a row says otherwise, figures come from reordering the lists of stored indexes offline: the change
in mean lists for the target recall at k = 1,000 / 3,000, on 1,000 unseen queries. Weights were fitted by
coordinate descent on those same queries, with 4 to 13 parameters. Centroids are float32 here, which by
itself gains 1.4% on `sift` and 0.5-0.8% on the others.

## Squared distance

| Score | `sift` | `text` |
| --- | --- | --- |
| Centroid moved 1.0 instead of 0.3 of the way to the mean of the entries | | +4.3% / +5.3% |
| The query moved away from the mean of its best 50 centroids | | -1.1% / -1.6% |
| Boosted trees on 16 features, trained on each list's marginal gain, cross-validated | | -3.6% / -6.7% |
| Centroid moved away from its group's mean | -6.6% / -7.7% | -3.8% / -5.5% |
| **Away from the mean of the 16 nearest lists of its partition** | -8.3% / -9.4% | -5.6% / -7.0% |
| The 8 nearest | -7.6% / -8.6% | -5.3% / -6.9% |
| The 256 nearest | -6.5% / -7.5% | |
| The 64 nearest of any partition | -9.3% / -10.3% | |
| The group's mean, the moved query and nine further terms | -9.1% / -9.9% | -6.4% / -8.1% |

I expected a gain from moving centroids toward their contents, and found it by trying the opposite sign
of a term. A likely explanation: the lists in the middle of a region hold copies of everything around
them, so their entries are the ones that the other lists repeat. Neighbors in other partitions would
gain one more point but need another exchange between build tasks. A neighbor more than 2.5 radii away is
ignored, since in a small, isolated cluster it would displace the centroid by more than the cluster's size.

Fewer repeats also mean fewer estimates to average. With the real scanner and equal list counts, recall on
`sift` rose from 0.9006 / 0.8976 to 0.9053 / 0.9049, and with exact distances from 0.9175 / 0.9083 to
0.9246 / 0.9176. So 66-78% of the gain survives. Five nearby sets of weights gave the same recall within 0.0012.

## Inner product

[demand-training.md](demand-training.md) has since replaced these weights.

The same shift works only together with a bonus for the norm of the list's vectors.

| Weights of the entries' mean, the local mean and the norm | Preset, 5M | Preset with sigma 0.6, 1M | `text` with sigma 0.1 and noisy queries, 1M |
| --- | --- | --- | --- |
| 0.5, -0.5, 0 | -0.3% / -0.8% | +1.0% / 0.0% | |
| 0.5, -0.5, -0.15 | -7.2% / -8.1% | -3.2% / -1.9% | -9.8% / -9.7% |
| **0.55, -0.65, -0.28** | -9.7% / -10.8% | -2.2% / +1.6% | -10.2% / -10.3% |

The weights are fitted to the preset. They carry over to `text`, but gain nothing when norms vary widely. The norm is the
root mean square of the primaries' norms rather than the centroid's, so that it is constant for
normalized vectors.

## Placing the copies for the new order

Spilling assumes an order of the lists. Full builds with the shift also in that assumption, at a weight
of -0.3, needed 1.8% / 1.1% fewer lists on `text`, no fewer on `sift`, and 5% more on the preset, whose
lists became emptier. It is used for squared distances only.

## Full builds

Calibrated mean lists on 2,000 unseen queries, with this change (2d4d6e2) and no limit on routing bytes:
`text` went from 55.2 / 107.1 to 54.1 / 100.0 and the preset from 57.1 / 122.5 to 57.0 / 109.8, both with
nearly final weights. At k = 1,000 the tail rule absorbed the gain;
[centroid-routing.md](centroid-routing.md) has the remedy and the figures for `sift`.
