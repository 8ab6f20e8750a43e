# Finding all results of the training queries

After [training on demand](demand-training.md), the preset still read 1.0 to 1.2 MB per query at 100M rows and 0.50
at 10M, although one topic of the same density read 0.28.
[joint-training.md](joint-training.md) has since changed how needs, candidates and routing steps are found.

Unless a table says otherwise, a figure is the mean over 3,000 or 4,000 unseen queries of the lists that each needs for
recall 0.91 at k = 2,000, with exact distances and 380 entries to a list, and the 99th percentile is in parentheses. Real
lists of the preset have 273 entries. Each is one run of one of two throwaway programs:

- The *prototype* has exact neighbors, explicit routes and no partitions. It keeps one row in 20, and scales k and the
  capacity likewise, so a round of 100M rows takes 4 core-minutes.
- The *driver* runs `index/clustering` in memory, and copies one row in 8.

## The cause

| Prototype, 100M rows, one million logged queries, three rounds | Lists |
| --- | --- |
| No limit | 54.6 (162) |
| Lists clustered within 2,500 Euclidean partitions | 54.0 (157) |
| A row sees only the queries of its 20 most frequent regions of 300 | 62.5 (210) |

I had suspected the limits on neighbors and the number of groups scored. Together they explain a fifth. The rest was
that training queries searched the wrong partitions. They took those whose centroids had the best product, and a wide
partition of a rare topic has a short centroid. So queries of rare topics were owned by partitions of frequent ones,
whose other queries outvoted them.

| Share of a query's results in the searched rows, 100M | Mean | 10th percentile | 1st |
| --- | --- | --- | --- |
| 160 partitions by centroid | 0.85 | 0.46 | 0.09 |
| + the owner is the nearest in direction of the best 32 | 0.90 | 0.69 | 0.30 |
| + half the radius added to each product | 0.91 | 0.72 | 0.38 |
| The same with centroids weighted by norm, which would need a second set of them | 0.92 | 0.75 | 0.43 |
| 160 partitions and the longest 0.8% of all rows | 0.95 | 0.83 | 0.54 |
| 96 and the longest 2% | 0.96 | 0.87 | 0.62 |
| 64 and the longest 4% | 0.97 | 0.91 | 0.71 |

What the third row lacks are results of a query's second topic. An owner's queries have hundreds of different ones, so no
set of partitions covers them, but those results are the longest rows of the index. The build searches 128 partitions and
a sample of the longest 3 million rows.

A partition then gets a few queries from each of thousands of owners. Reading all queries of 160 owners had been the
largest transfer of the build, 157 GB for each trial at 100M. Sending every subset would, by arithmetic, store over three
times the input for `sift`. Owners now send a subset of under an eighth of their queries, and larger ones are read: 52 GB.

One topic of 16M rows, as in an index of 2 billion, needs 32.2 lists. With the norm as a further component of the partitions,
at a weight of 4, it needs 32.4, and the hot rows are in 50 partitions instead of 370. In a topic of 900M rows, as at 200 billion,
128 partitions hold 82% of the results, and 99.6% if norms count three times. The weight therefore starts above
2 billion rows and reaches 3.3 at 200 billion. Only that coverage was measured at this size, on one row in 200.

## Ranking

| Driver | Preset 10M, 80 / 256 groups | `rec` | `sift` 1M, 256 groups |
| --- | --- | --- | --- |
| Before | 46.3 / 43.3 | 86.8 / 75.9 | 84.0 |
| A list's gap to the best of its group, times 1.2 | -4.5% / -4.6% | +1.2% / +1.5% | |
| Times 1.45 | -5.4% / -6.3% | +6.4% / +7.7% | +2% at 1.3, +8% at 1.6 |
| 0.15 ln(rank in the group) times the gap between ranks 20 and 200 | / -6.0% | / +0.9% | +1.8% |
| Group centroids weighted by each list's best product instead of its norm | -0.9% / 0 | -3.9% / -0.5% | |
| A group scores 3.5 instead of 2.5 deviations above its mean | -2.8% / -0.2% | -0.8% / -0.1% | |
| **Shipped** | 41.9 / 40.4 | 83.5 / 75.9 | 84.3 |

The penalty for later lists of a group helps only where results come from many groups, so the pilot of the calibration
measures it and decides. The form with ranks is safer, but needs the scores of other groups, which another shard lacks.
Groups became cheaper to score, and a large loss in them triggers the tail rule, so calibration now buys more of them.

## Full builds

100M rows on 40 nodes, with 2 million logged queries. Reads and recall are the gate's, at k = 1,000 / 3,000.

| Commit | Change | Reads | Recall | MB | p99 of lists | CPU µs per vector |
| --- | --- | --- | --- | --- | --- | --- |
| 518acaf | | 82 / 152 | 0.941 / 0.934 | 1.01 | 330 | 299 |
| ea56bba | Owners by direction, and radii | 72 / 132 | 0.936 / 0.927 | 0.86 | | 293 |
| 412d4b6 | The longest rows, any number of owners, the ranking above, twice the calibration queries, and the hot lists on every node | 41 / 83 | 0.917 / 0.908 | 0.53 | 187 | 261 |

The changes of the last row were not built separately. The driver needed 55.4 (244) lists with the second row's method, so most
of that build's excess was the tail rule: a few queries with far results made all others read more. At 10M the first two
changes gain nothing, since 160 of 250 partitions were searched anyway.

## What lost

| Option | Result |
| --- | --- |
| Measuring the read counts again after every trial | `rec` 78.4 against 75.9; no change on the preset |
| Read ramps at 2.2 instead of 1.5 times the measured count | Preset 45.7 against 43.3; no change on `rec`. It is now 1.3 |
| A routing step of 0.7 instead of 0.4 | Preset 42.7 against 43.3, `rec` 77.2 against 75.9 |
| Four routing steps in each round (prototype) | Preset 47.6 against 48.7, `rec` 74.6 against 73.5 |
| Trained biases (prototype) | Preset 56.7, `rec` 85.1, as lists empty faster than their prices fall |
| Lists that start halfway between rows and their queries (prototype) | Preset 49.5 and 50.3 against 48.7, in two forms |
| Training the routing on a quarter of a row's queries | Recall 0.57 against 0.84 in the unit test with queries unlike the rows. Similar rows draw the same sample, so its noise does not cancel |
| Also sending a query to the partitions whose lists it reads | Preset 43.2 against 43.0 |
| float32 instead of 4-bit centroids | 1% fewer lists |
| 12 instead of 8 copies | 3% fewer on `sift` and `rec`, for half as much flash again |

More training queries are the one input that still pays: 590,000 instead of 190,000 took the prototype from 48.7 to 44.1.

## Traffic unlike the log

The 10M preset through `flashvec bench`, with 1,000 queries of each kind scored. The absent topic is 2% of the traffic, and
the nearest 4% of the log were removed.

| Recall (lists read) | Usual | Negated | Absent topic |
| --- | --- | --- | --- |
| Release 0.2.0 | 0.903 (90) | 0.831 (189) | 0.922 (67) |
| 32ddcb1 | 0.906 (56) | 0.877 (148) | 0.905 (35) |
| More lists for a query far from all anchors | 0.907 (55) | 0.889 (170) | 0.905 (35) |
| Far from all groups | 0.907 (56) | 0.878 (151) | 0.905 (35) |
| **Far from all lists,** with 12,000 calibration queries | 0.905 (55) | 0.901 (247) | 0.906 (35) |

With the second row and 2% negated queries, 200 s of audits started no correction: 0.877 is within the noise of what a kind
of query may lack. Anchors and groups are too coarse to tell those queries from the usual hard ones. On `sift` the rule
gave a few queries 2,200 lists, which no deadline allows, so it now stops at about 640. The last row was measured without that limit.

## Recalibration on trained queries

Raising the calibration sample from 6,000 to 12,000 exposed a wrong result. A recalibration of `sift` with the build's own
log then drew 6,000 queries that the lists had been trained on. Its gate reported 0.911, and unseen queries had 0.897. A grown
log or the nodes' live sample overlaps in the same way. A version now keeps the hashes of its trained queries, at most 16 million.
Reserving a range of hashes for calibration would need no storage, but would leave too few of a live sample.

## What bounds the rest

The probe model is near its limit. At k = 3,000 it reads 157 lists on `rec` and 82 on the 10M preset, where knowing each
query's need for a coverage of 0.91 would take 164 and 83. The codes lose under 0.01 of recall, and nothing for the easiest
two fifths of the queries, because exclusions set their precision: an entry takes 30 bytes on the preset and 38 on `rec`.
On `sift` it is the reverse: its hardest twentieth loses 0.07 to codes of 2.5 bits and reads 617 lists at k = 1,000.
Fewer bits for the lists of easy queries, or a second layer that only requests with exclusions read, were not built.
