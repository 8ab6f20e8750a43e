# Giving every kind of query the target

## Problem

The policy of [probe-model.md](probe-model.md) reached the mean cheaply by giving easy queries more than
the target. On 500,000 rows at k = 3,000, the fifth of the queries that read the most lists had a recall
of 0.859 (`sift`), 0.865 (`text`), 0.882 (`rec`) and 0.863 (generated), so any shift toward them broke
the promise. A query log's repeats also counted once.

## Options

Replayed on the 4,600 fit curves of 500,000 rows, as mean lists at k = 1,000 / 3,000. All rows but the
first must bring 20 clusters, the fifths by difficulty and the hardest twentieth to the target.

| Policy | `text` | `rec` | Generated |
| --- | --- | --- | --- |
| Mean and tail rule only, slope 0.5 to 0.8 | 42.1 / 82.0 | 89.8 / 144.1 | 37.5 / 86.0 |
| A linear function of the prediction | 46.6 / 90.4 | 93.0 / 175.3 | |
| + affinities to 191 anchors | 47.4 / 93.3 | 86.8 / 165.3 | |
| A piecewise linear link, no affinities | 46.1 / 89.5 | 82.8 / 168.0 | 44.5 / 94.3 |
| **Link and affinities** | 43.5 / 86.2 | 75.7 / 150.1 | 43.4 / 92.8 |
| + the query vector | 43.4 / 86.2 | 75.6 / 150.0 | 43.5 / 92.8 |
| + quadratic score features | 43.2 / 86.4 | 75.3 / 149.2 | 43.0 / 92.2 |
| 512 anchors | 43.1 / 86.2 | 75.0 / 148.9 | 43.0 / 92.3 |

The regression no longer predicts each query's need. Newton steps make the deviations of recall from the
target orthogonal to every feature, so a new feature both predicts and equalizes. Leverages replace the
ten folds. I expected that to suffice, but both extremes of difficulty stayed 0.01 to 0.025 short, and
one offset for all then cost 10%. Hence the link. The tail rule raises the easy queries, where it is cheap.

One number per list was not built: 4,600 queries touch almost none of the lists of a large index, while
anchors depend only on the queries.

On all of `rec`, the first version repeated the build with more bits. The curves of the hardest twentieth
ended at 1,284 lists with a recall of 0.895. They now extend twice as far, and that stratum may lack 0.01.
Letting the search raise the hardest fifth alone changed 1.29 / 2.03 / 2.22 MB at k = 1,000 / 2,000 / 3,000
to 1.54 / 1.85 / 2.05, at 3.5 bits. The loss at k = 1,000 is unexplained; the link is chosen before the
limit of the count, which may mislead where the largest count is in the thousands.

Counts are a running maximum over the knots, so they cannot fall as k grows. The usual margin of the tail
rule is dropped where it costs over 15%, since a few flat curves would otherwise set every larger k's count.

## Weights

Distinct queries are drawn in proportion to their repeats, with inverse-probability weights. Every
requirement must hold with and without them. A margin from the effective sample size would be enormous
for a Zipf log, and wrong: the frequent queries are all in the sample. They are placed in the fit round.
With the 10 worst queries as half of a log, the weighted recall was 0.792 and is now at least 0.90.

## Scoring

The gate counted every result at a tied rank as a hit, although thousands of copies span many lists.
Ground truth now keeps up to 16,384 ties, in the order of a hash of the id, so that a longer run of ties
is represented by a uniform sample. The float32 kernel only filters, and survivors are ranked in double
precision. That showed that raw lists cannot rank inner products at an offset of 100,000 either, so they
now subtract the mean vector.

## Recall by dataset in 0.4.0

`python -m benchmarks.check_recall DIR` builds with `--k-range 1000:3000 --max-excluded-ids 1000`, and
checks 2,000 unseen queries against its own exact search, with a standard error of at most 0.0007. The lowest
part is among 20 k-means cells of the queries and their fifths by lists read; a cell's standard error is about 0.003.
Each dataset was built once, by commit 30c72fa, the generated one with a log of 200,000 queries.

| Data | k | Excluded | Recall | Gate | Audit | Lowest part | MB per query | MB in 0.3.0 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `rec` | 1,000 | | 0.919 | 0.918 | 0.919 | 0.903 | 0.72 | 0.66 |
| | 3,000 | | 0.910 | 0.909 | | 0.900 | 1.37 | 1.30 |
| | 1,000 | The previous 1,000 | 0.951 | | | 0.921 | 3.91 | 2.78 |
| `text` | 1,000 | | 0.907 | 0.907 | 0.907 | 0.901 | 0.50 | 0.46 |
| | 3,000 | | 0.906 | 0.905 | | 0.898 | 0.94 | 0.85 |
| | 1,000 | The previous 1,000 | 0.946 | | | 0.920 | 1.94 | 1.99 |
| Generated, 10M | 1,000 | | 0.906 | 0.907 | 0.907 | 0.899 | 0.29 | 0.28 |
| | 3,000 | | 0.907 | 0.906 | | 0.902 | 0.66 | 0.63 |
| | 1,000 | The previous 1,000 | 0.951 | | | 0.916 | 1.83 | 1.24 |

`flashvec bench` measured these with 0.3.0:

| Data | k | Recall | MB per query | MB in 0.2.0 |
| --- | --- | --- | --- | --- |
| `sift` | 1,000 | 0.911 | 2.06 | 1.76 |
| | 3,000 | 0.910 | 3.04 | 2.83 |

Excluding the previous 1,000 results made a `sift` query read about 17 times the bytes.

Without those two options, the gate of 0.3.0 reported these MB per query at k = 1,000 and 3,000: 2.2 and 5.4 for the generated
data, 7.8 and 12.9 for `rec`, and 4.2 and 7.4 for `text`.
