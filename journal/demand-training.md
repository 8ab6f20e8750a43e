# Training the lists on demand

Under inner product, a query's cost grew with the index although its results did not: a few long rows
answer nearly all queries, yet [spilling](spilling.md) gave every row the same share of the lists, at
most 20 copies, and training queries from its Euclidean neighborhood only.

Unless a table says otherwise, a pair is the mean over 1,000 unseen queries of the lists that each needs
for recall 0.92 at k = 1,000 and 0.91 at k = 3,000, capped at 1,000. Distances are exact, routing is the
real one with 192 groups, and lists have 380 entries (266 for `sift`). Each is one run of a throwaway
driver around `index/clustering`. Runs on 2M rows used fewer trials or smaller samples than the
defaults, not always the same ones, so differences of 3% or less between rows mean little there.

| Name | Data |
| --- | --- |
| Topic | 440,000 rows of one topic of a model like the preset, with at most 2,000 logged queries |
| Preset 2M | The preset, with 40,000 logged queries |
| `rec` 400k, `sift` 300k | The first rows of those sets |

## Each change's gain

| Design | Topic | Preset 2M | `rec` 400k | `sift` 300k |
| --- | --- | --- | --- | --- |
| Release 0.2.0 | 48.6 / 82.2 | 41.7 / 84.3 | 45.3 / 85.2 | 48.6 / 84.3 |
| True demand, unlimited copies, cold lists, routing by direction | 17.1 / 46.2 | | 53.1 / 105.1 | 60.3 / 101.9 |
| + damped prices with a neighborhood factor, smoothed read counts, 38% more lists | 18.5 / 35.1 | | 45.3 / 88.5 | 50.8 / 88.9 |
| + query weights that grow with their read count, 5% fewer lists | 18.5 / 35.9 | 38.7 / 84.4 | 43.1 / 85.4 | 51.8 / 89.8 |
| + extra weight for the best results, other read counts (7916ac7) | 18.0 / 36.9 | 35.2 / 79.9 | | 51.4 / 89.3 |
| + candidate lists from the queries' routes | 18.2 / 36.4 | 32.9 / 78.5 | 43.3 / 84.7 | 51.9 / 89.6 |
| + lists spread evenly over the hot rows (afd8637) | | 32.0 / 73.1 | 41.0 / 84.0 | 51.7 / 90.1 |
| + candidates near the row first, read counts at recall 0.88, full coverage | 18.0 / 36.1 | | 36.8 / 73.6 | 48.4 / 84.5 |
| + higher prices for later candidates (4fbc8f6) | 17.7 / 35.8 | 29.8 / 65.2 | 36.3 / 73.3 | 47.5 / 83.6 |
| **+ two steps of trained routing** | 18.5 / 35.5 | 28.3 / 59.2 | 35.8 / 70.0 | 47.0 / 82.1 |

The last row was measured with a float32 prototype of the step. The extra weight for the best results
serves small k: on the topic, k = 10 fell from 14.0 to 10.0 lists, which is still above 0.2.0's 8.8.
At 4fbc8f6, all of `text` needs 41.5 / 71.8 against 44.4 / 74.7, and one million rows of `sift` 67.3 / 114.1
against 68.1 / 114.6.

## Full builds

The gate's mean reads of 8 KiB at k = 1,000 / 3,000, from one `local_build_benchmark` run each, with
`promise {min_k: 1000 max_k: 3000 max_excluded_ids: 1000}`. CPU is that of a heavily loaded machine.

| Data | 4fbc8f6 | With trained routing | CPU µs for each vector |
| --- | --- | --- | --- |
| Preset, 10M | 45.8 / 93.7 | 38.7 / 80.2 | 335 |
| `rec` | 86.2 / 166.1 | 85.0 / 160.8 | 590 |
| The longest 4.4M rows of a topic of 44M | | 22.9 / 46.5 | 197 |
| The same of a topic of 880M | | 25.6 / 53.4 | 230 |

The preset at 100M rows and 40 nodes, with afd8637 and 2M logged queries, read 139 lists and 1.24 MB, with
a 99th percentile of 453 lists; the previous lists needed 188, 1.75 MB and 997. Its build took 286 CPU µs
for each vector. The goals were 0.42 MB at 10M and 0.48 MB at 100M.

Traffic unlike the log, on one million preset rows, through `flashvec bench` with 200 queries. The absent
topic is a tight cell of queries whose nearest 4% of the log were removed.

| Recall (lists read) | Usual | Negated | Absent topic |
| --- | --- | --- | --- |
| Release 0.2.0 | 0.903 (64) | 0.848 (97) | 0.959 (43) |
| 4fbc8f6 | 0.908 (66) | 0.890 (133) | 0.931 (35) |

## What lost

| Option | Result |
| --- | --- |
| Lists in proportion to the square root of demand (7916ac7) | All of `rec` read 350 lists at k = 2,000 instead of 171. The 400,000-row subset hid that. Dense lists repeat each other, and outrank the distant ones that a hard query needs. Even spreading took it from 80 / 147 to 66 / 122; 0.2.0 has 73 / 125. |
| Twice the lists on the topic | 19.9 / 38.9 against 18.5 / 35.9 |
| 5 instead of 8 copies on the preset | 29.3 / 64.2 against 29.8 / 65.2, with a 99th percentile of 180 against 162 |
| Hot lists routed by inner product with their rows' mean | Topic 161 / 475: every query reads the many lists of the longest rows. With the square root of the norm, 38 / 216. `rec` gained 8% from the latter. |
| A routing norm for each list or partition, from its queries' results | Topic 15.6 / 52.8 and 15.3 / 55.3, against 15.5 / 46.0 with one norm for the index |
| A routing norm of 1.0 instead of 1.4 times the longest partition centroid | Preset 49 / 109 against 35 / 80, as a quarter of the reads go to cold lists |
| Price exponents of 0.6 for a list and 0.4 for its partition | Demand oscillates, and the lists read are 88% full |
| 7 trials instead of 4 | No change on `sift` |
| Narrower read ramps for a query's best results | Topic 15.9 / 42.7 against 18.5 / 35.9 |
| Stand-ins mixed with a random second row | Topic 19.3 / 37.2 against 18.5 / 35.1 |
| As many mixtures of logged queries as logged ones | `rec` 38.1 / 75.1 against 36.3 / 73.3 |
| Twice the stand-ins | 2% fewer lists on `sift` for a third more CPU |
| A routing step of 1.0 instead of 0.4 | `sift` diverges to 68 / 108 |
| A bias trained on each list's gain per read | Topic 20.0 / 38.1, `sift` 48.5 / 84.4 |

I expected exact demand to beat the old heuristic everywhere. It lost by 20% on `sift` until prices
converged and the choice was regularized: a row has only about 200 queries for its 8 copies. I then
nearly discarded trained routing, because the two sets that are quickest to build gain nothing from it.

[training-reach.md](training-reach.md) continues with why 100M rows cost twice as much as 10M.

## Limits

- Training ignores how often a logged query repeats, and suits k up to about 3,000 whatever the range of k.
- Scores have 7 bits relative to a partition's center. Under a squared distance, a cluster that is too
  tight for that stays cold.
- One routing norm serves the index, so a region whose rows are all short reads its cold lists late.
