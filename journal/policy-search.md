# What a better prediction of a query's need can save

## Problem

With [equal recall](equal-recall.md), `rec` read 182 lists at k = 2,000 for a mean recall of 0.93, and `text`
a tenth more than release 0.2.0. An offline prototype had cut `rec` from 203 to 133 lists with boosted trees,
so I expected to build those. A default build also left a cell of queries at 0.79.

## Predictors

I saved the fit curves of 23,100 `rec`, 19,100 `text` and 9,100 generated queries, and replayed each predictor
on 4,500 or 6,000 held-out ones, with equal recall at every difficulty and at most 0.57% in the tail. `rec` and
`text` have the lists of release 0.2.0's algorithm. The 4M generated rows have lists trained on demand, but with
no stand-in queries or trials, because my choice of the copy count returned 1 for an empty codec. I noticed that
too late to repeat those runs, so their gains may not carry over.
Cells are the standard error of the prediction in doublings / mean lists.

| Predictor, 4,600 training queries | `rec`, k = 2,000 | `text`, k = 1,000 | Generated, k = 1,000 |
| --- | --- | --- | --- |
| Linear in the score features | 0.68 / 196 | 0.34 / 61.6 | 0.50 / 93.5 |
| **+ anchors** | 0.46 / 185 | 0.32 / 61.8 | 0.45 / 81.3 |
| + the mean need of each list's training queries | 0.40 / 190 | 0.30 / 62.1 | 0.42 / 77.6 |
| 250 trees on the scores | 0.53 / 189 | 0.28 / 63.4 | 0.45 / 83.0 |
| + the query and each list's need | 0.30 / 187 | 0.23 / 63.1 | 0.39 / 73.0 |
| The same with 17,100 or 13,100 queries | 0.29 / 188 | 0.22 / 63.1 | |
| Each query's true need | 0 / 179 | 0 / 63.0 | 0 / 64.1 |

Trees predict better and save nothing on the real data. Once the queries that read the most must reach the
target too, a better prediction only identifies more of them. The needs of `rec` have a median of 79 lists, a
90th percentile of 395 and a 99th of 1,330. The prototype had exact distances, longer lists, a limit of 1,000
and no rule for strata. So calibration keeps its linear model and 6,000 queries.

The generated set differs: its tail is queries with two topics, whose recall stays near 0.7 until the second
topic's lists begin. From 83.3 lists, as the mean of three twofold cross-validations:

| Change | Lists |
| --- | --- |
| **Recall near the tail level weighs 15 times more in the regression** | 77.7 to 78.0; `rec` and `text` unchanged |
| 4 or 60 times | 79.2, 76.8; the latter costs `rec` 0.6% |
| Features for the rank at which each candidate's partition first appears | 79.5, or 75.3 with the weight |

In the product, on 10,000 unseen queries, the weight changed 85.8 / 166.0 lists at k = 1,000 / 3,000 to
82.0 / 162.0. The features of partitions and of lists were not built: both lose their meaning in a large index.

## The policy

The old search tried 57 shapes of the link, and shifted each as a whole until every requirement held. One
stratum then raised all counts. The new one starts low and raises one point at a time, whichever closes the
most violated requirement most cheaply. The last point is the limit of the count.

| Mean lists and recall on unseen queries | `rec`, k = 2,000 | `text`, k = 1,000 |
| --- | --- | --- |
| Old search, over 19,000 fit queries | 181.8, 0.928 | 64.4, 0.923 |
| **New search, 4,600; hard queries' groups in proportion to their difficulty** | 171.2, 0.921 | 58.4, 0.908 |

The two changes were not measured apart. The groups followed the square root of the difficulty, which cost the
hardest twentieth of `rec` 0.011 of recall. A general constrained optimizer on the old curves shows what each rule costs:

| Requirements | `rec` | `text` |
| --- | --- | --- |
| The mean | 114.5 | 50.3 |
| + the tail rule | 158.1 | 52.9 |
| + fifths, cells and a tripled share | 166.8 | 59.1 |
| + the hardest twentieth | 168.6 | 60.5 |

## Strata at a small k

A stratum used to pass unless it was significantly short, and 25 queries at k = 1 never are. It now needs a
lower confidence bound. On 100,000 rows of `text` with defaults, for k = 1 with the previous answer of 10,000
excluded, 3,000 unseen queries, and the lists of release 0.2.0's algorithm:

| | Recall | Lowest cell | Lists |
| --- | --- | --- | --- |
| Before, 8 copies | 0.939 | 0.792 | 597 |
| Before, 2 copies | 0.923 | 0.808 | 456 |
| **After, 2 copies** | 0.981 | 0.914 | 649 |

Without exclusions, the lowest cells were 0.892 or more, so the 0.88 that 600 queries had shown was noise.
Starting low failed a test with 400 fit queries, whose link has two points: a region got 0.895. Small samples
now start above the target. Nearly identical queries exposed another error: all their curves jumped from 0.6
to 1 between the same two points, and interpolation chose a count before the jump.

## Bits and list size

| Lists | Choice | Mean lists | MB per query |
| --- | --- | --- | --- |
| `rec`, k = 2,000, old algorithm and search | **4 bits, 8 KiB** | 182 | 1.49 |
| | 6 bits, 12 KiB | 160 | 1.97 |
| `rec`, k = 2,000, `afd8637` | **4 bits, 8 KiB** | 161 | 1.31 |
| | 4 bits, 12 KiB | 106 | 1.30 |
| Generated, as above, k = 1,000 / 3,000 | **3 bits, 8 KiB** | 82 / 162 | 0.67 / 1.33 |
| | 4 bits, 8 KiB | 97 / 202 | 0.79 / 1.65 |
| | 3 bits, 4 KiB | 169 / 357 | 0.69 / 1.46 |

I expected smaller lists to save bytes, and with trained lists they do not. 12 KiB saves a third of the reads on
`rec` at equal bytes. The default stays, since that is one run on one dataset.

## Copies of large entries

Default builds are raw, and took 2,071 bytes per row of `text`. By arithmetic, 16-bit components would take
1,040 and still misrank about a tenth of the results at k = 1 with 10,000 exclusions. Two raw copies take 520. On
100,000 rows they read 9% more at k = 1,000 and 28% more at k = 10.

## Calibration's own cost

A curve now scans each list once, small builds and a very large k use fewer queries, and the exclusion round has
600 instead of 1,500 from k = 100. With the fewer copies, a default build of 20,000 rows of `text` went from 24 to 9
CPU seconds. On 4 workers, 15,000 vectors of 4,096 dimensions take 89 s, and `--k-range 1000:100000` on 236 MB
peaks at 1.8 GB in the store, the version included. Release 0.2.0 took 1,112 s and wrote 9.2 GB for such inputs.

With trained lists, the first takes 63 s on 4 threads, in `measure` stages of 10 to 40 tasks, and the second writes
2.2 GB in all. The first had failed under cosine: at k = 1 after 10,000 exclusions, one float32 sum over 4,096
dimensions ranked 80 of 100 neighbors right, against 99 in blocks of 256. Its hundred queries also failed a stratum's
margin with a mean of 0.97, so the least margin now allows for that noise. Longer curves were a wrong guess.
