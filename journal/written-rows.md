# Searching the rows that are written after a build

The recall of a version comes from copies that the build trains on queries, and from list counts that it
calibrates. A row that arrives later has neither, and the promise must hold among such rows alone. An answer
must also be the same on every node, at any revision that another node pins.

## An overflow for each list, or a separate index

Commit e8e8d19 has both designs, and `written_rows_benchmark` runs them on the same rows.

- **Overflow.** A row is routed like a query, and joins 12 of its best 64 lists, chosen for diversity. A query
  scans the overflow of the lists that it reads. Its rows were scored in float32, so codes would lower its query time.
- **Index.** A row joins the nearest cell of at most 128 rows, and a full cell is split by 2-means. A query scans
  4-bit codes of the best cells, scores the candidates exactly, and stops once few results come from the later half.

Each version has 800,000 rows of 64 dimensions, and a target of 0.9. The figures are the recall among the written
rows of the exact 2,000 nearest, and the CPU time of their search. They are from one run of 500 queries on a busy
machine, where times varied by up to a factor of 2 between runs. A *new topic* is the 16,000 rows nearest to one
direction, which the build and its query log lacked, with the 100 queries nearest to it.

| Written rows | `rec`: overflow | Index | `text`: overflow | Index | `tower`: overflow | Index |
| --- | --- | --- | --- | --- | --- | --- |
| 1% | 0.924, 20 µs | 0.995, 18 µs | 0.959, 12 µs | 1.000, 16 µs | 0.899, 33 µs | 0.999, 18 µs |
| 5% | 0.926, 87 µs | 0.961, 27 µs | 0.960, 110 µs | 0.987, 23 µs | 0.903, 173 µs | 0.974, 31 µs |
| 20% | 0.934, 545 µs | 0.948, 93 µs | 0.967, 315 µs | 0.977, 64 µs | 0.910, 966 µs | 0.958, 127 µs |
| 20%, 8 shards | 0.943, 733 µs | 0.979, 321 µs | 0.966, 328 µs | 0.996, 278 µs | 0.910, 1,241 µs | 0.988, 402 µs |
| A new topic | 1.000, 930 µs | 1.000, 224 µs | 0.964, 226 µs | 1.000, 176 µs | 0.988, 318 µs | 0.999, 115 µs |
| A new topic, 8 shards | 1.000, 887 µs | 1.000, 695 µs | 0.964, 211 µs | 1.000, 226 µs | 0.990, 350 µs | 1.000, 140 µs |
| 5%, norms times a log-normal with sigma 1 | **0.220**, 98 µs | 0.999, 156 µs | | | **0.230**, 340 µs | 1.000, 210 µs |
| Insertion | 50 µs | 4 µs | 50 µs | 4 µs | 55 µs | 4 µs |

The index stays. A long row is a result of queries in many directions, and no fixed number of lists covers
those. The overflow also cannot notice a shortfall, or serve a higher target. It has two advantages: a query needs
no shard beyond those of its lists, and it could keep a code instead of the vector.

## Choices within the index

These are for 1,000,000 written rows in about 11,300 cells, of which 200 are results.

| Question | Measurement | Choice |
| --- | --- | --- |
| How to rank cells | By distance plus b times the squared radius, rows with log-normal norms under `l2` get a recall of 0.17, 0.92, 0.87 and 0.81 for b = -0.3, 0, 0.3 and 0.6, while `text` needs the fewest cells at 0.3. The cosine that a residual needs to reach the bound gives 0.92, and is within 3% of the fewest cells on all three datasets | The cosine, which has no parameter |
| Move rows to nearer cells at a split | 4% to 6% fewer cells scanned, for 14% to 44% more time per insertion | Removed |
| Cluster in the metric of the queries' covariance | 333 instead of 325 cells on `rec`, and 547 instead of 451 on `tower` | Not built. I had expected a large gain under `ip` |
| When to stop | Allowing the later half of the cells 0.8 and 1.2 times the miss rate gives 0.942 and 0.889 on `tower`. With a minimum of 20 cells, the worst 2% of the `rec` queries stopped at 0.74 or less | 0.9, and at least 64 cells or the square root of all. Those queries then have 0.80 |
| When a row is an outlier, which every query scans | At 1.75 and 2.5 radii, `tower` with varying norms scans 686 and 188 cells | 2.5 |
| Memory layout | Cells in huge pages, the error margin inside the kernel, a vectorized ranking and candidates in the order of their bounds were changed together: from 300-440 µs to 160-270 µs | Kept |

**The first rows of a new topic were lost.** They join old cells, within 2.5 radii. Once the topic has cells of its
own, those satisfy the convergence test, and 4 of 600 rows were not found by their own vector. A cell now also has
an outer radius, which its farthest row sets, and is ranked by the more favorable of the two. That costs other queries
under 1% more cells.

**Selective filters.** The attributes of a row are beside its vector, so each rejected candidate was a cache miss.
Cells now have one byte for each attribute of a row. On `tower`:

| Rows that match | 50% | 10% | 1% | 0.01% |
| --- | --- | --- | --- | --- |
| Without those bytes | 0.38 ms | 0.83 ms | 2.6 ms | 52 ms |
| With them | 0.37 ms | 0.62 ms | 1.4 ms | 3.8 ms |

**Filters that follow the clusters.** The convergence test took cells without matching rows as evidence that no results remain. Between
two matching regions it stopped early: with 30,000 written rows in 100 clusters and three matching clusters, the recall among written
rows was 0.65 at k = 2,000, and 54 of 200 answers with fewer than k matches lacked rows. The earlier measurements had only independent filters.

| Option | Outcome |
| --- | --- |
| Scan all cells while the answer is short | Not built: it leaves the full answers at 0.65 to 0.77 |
| Count only cells whose tags match | Not built: tags reflect later revisions, so nodes would answer differently, and one stray match makes a cell count |
| **Require as many eligible rows in the later half as there are results** | 0.99 to 1.00, and no short answer. A strided sample of about 40 rows estimates the count |

A filter whose matches are nearly all results therefore visits the tags of every cell, like the 0.01% filter above.

## When to stop

The sections above describe 0.5.0, which stopped once the later half of its cells had few results. That needs a ranking in which relevance
only falls, and independent results; see [the bug](bugs/written-rows-stop-early.md).

| Rule | Assessment |
| --- | --- |
| Scan all codes | Proved, but 9 ms for a million rows. It remains for up to 128 cells, about 11,000 rows |
| Skip cells by the triangle inequality | Proved, but it skips almost nothing in 64 dimensions. It only limits the sample below |
| Calibrate on the index's rows as queries | Not built: real queries and filters are unlike the rows |
| Search a random sixteenth of the rows exactly, and scan until its nearest are covered | Not built: it proves the recall of the nearest 500 or so, but not of 10 rows before a mass of near duplicates |
| **Measure the cosines of the scanned rows, and predict the other cells from them** | Below |

A row's *cosine* is the key that its cell would have for a bound at that row. The search fits an exponential tail to the best cosines of
16 or more cells, and sums it over the keys of the remaining cells. It stops when that is within 0.7 times the allowed misses, both for its results
and for their first sixteenth. Each further part repaired a measured failure, at a target of 0.9:

| Part | Without it |
| --- | --- |
| One cosine for each cell, weighted by the near duplicates among the results | 0.76 to 0.85 with 20 variants of each item |
| A centroid is recomputed after 16 insertions | 0.85 on a million such rows: later rows regress to the mean, so the best cells understate the others |
| An answer counts half a result less, and an empty one half of its expected results | 0.86 among queries that expect one written row |
| Cells far below the tail do not count as trials | 0.87 at k = 1 with two kinds under `ip`; 0.89 with this part alone |
| Before it stops, the search scans 16 evenly spaced cells, or all if at most 64 could have a result | 0.29 where a kind of rank 4 was never among the first 64 cells |
| The margin of a code follows the row's own rounding error, and the target | Rows with a few large components were dropped in scanned cells |

Dividing a key by the mean cosine between the cell's residuals, which is large for a low rank, also seemed necessary. With the sample, it
repaired no further mixture, and took 15% more cells on `tower` and twice as many among near duplicates. It was removed.

These are medians of three alternating runs of 200 queries on a busy machine, whose times varied by up to 30%. The rows from `two kinds` on are single
runs. *Within* is a search for the rows up to the distance of the 200th, as after a scan of the lists. Each entry has the recall and the CPU time in µs.

| Written rows | k = 10: 0.5.0 | Now | Within: 0.5.0 | Now | k = 2,000: 0.5.0 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| `tower`, `ip`, 10,000 | 0.999, 51 | 1.000, 56 | 0.995, 64 | 1.000, 86 | 1.000, 449 | 1.000, 437 |
| `tower`, `ip`, 100,000 | 0.988, 95 | 0.981, 115 | 0.956, 134 | 0.964, 222 | 0.988, 1,029 | 0.972, 1,288 |
| `tower`, `ip`, 1M | 0.977, 346 | 0.961, 363 | 0.939, 427 | 0.953, 728 | 0.955, 2,022 | 0.951, 2,437 |
| `tower`, `l2`, 1M | 0.969, 545 | 0.956, 684 | 0.941, 644 | 0.950, 1,136 | 0.972, 2,774 | 0.955, 3,038 |
| `tower` with log-normal norms, `ip`, 1M | 1.000, 253 | 0.998, 270 | 0.998, 320 | 0.981, 399 | 0.992, 1,739 | 0.998, 2,241 |
| Sparse, `ip`, 1M | 0.979, 191 | 0.986, 290 | 0.933, 209 | 0.962, 486 | 0.925, 967 | 0.973, 1,735 |
| 200 clusters, `l2`, 100,000 | 0.999, 70 | 0.999, 122 | 0.998, 80 | 0.999, 171 | 0.987, 849 | 0.978, 1,090 |
| Gaussian, `ip`, 100,000 | 0.996, 474 | 0.969, 471 | 0.999, 536 | 0.994, 672 | 1.000, 1,786 | 1.000, 1,863 |
| Two kinds, `l2`, 100,000 | **0.451**, 119 | 0.999, 755 | **0.307**, 117 | 0.999, 826 | 0.985, 2,058 | 1.000, 2,461 |
| Half placeholders, `l2`, 100,000 | 0.905, 191 | 0.983, 197 | 0.923, 483 | 0.989, 429 | **0.530**, 2,113 | 1.000, 1,542 |
| 20 variants, `ip`, 100,000 | **0.769**, 73 | 0.981, 247 | **0.764**, 127 | 0.983, 396 | 0.983, 1,293 | 0.995, 1,494 |
| Student norms, `ip`, 100,000 | 0.999, 74 | 1.000, 70 | **0.883**, 93 | 0.972, 292 | 0.999, 1,627 | 0.992, 1,743 |

An insertion takes 2 µs more. Where the keys cannot separate two kinds, the search scans nearly all cells: 9 ms for a million rows.

**What remains.** The rule is an estimate. Of 600 cases of the generator of `RowSearchMixtureTest`, five have 0.73 to 0.90 at a depth of 10, all under `ip`.
In three, one unusual row in a cell of another kind is a neighbor of most queries. In two, the code of one such row has an error beyond its margin,
and the distance limit is exactly that row's.

## Rare kinds of row

[A test](bugs/written-rows-miss-rare-kind.md) found rows that have ordinary norms, but use dimensions that their cells lack. These are the recalls at k = 1
of 16 such cases: 100,000 rows, of which 0.01% to 0.2% are rare, under `ip` and `cosine`, with 150 queries each and a target of 0.9.

| Option | Outcome |
| --- | --- |
| The rule above | 0.61 to 0.97 |
| A result beyond the tail counts by the share of scanned cells that rank before its own. That share is uniform if the keys do not predict it | 0.75 to 0.99. I had expected this to suffice, but it needs a rare row among the scanned cells |
| Also pass for the best row of the 16th cell as the bound, with the allowed misses of 16 results | 0.81 to 1.00 |
| **The same with the allowed misses of 5 results, for searches with fewer than 8** | 0.89 in one case, and 0.93 to 1.00 in the others. Without the first option, up to 0.03 less |
| Keep rows with a high leverage in their cell apart, and scan them always | Not built, for lack of time. It needs a covariance of the residuals and an unbounded list of outliers. A diagonal covariance would miss a rotated kind |

These are single runs on a busy machine. Each entry has the scanned cells and the CPU time in µs. The queries for `tower` are limited to the distance of the k-th of a million built rows.

| Written rows | Before | Now |
| --- | --- | --- |
| `tower`, 30,000, k = 10 | 98, 55 | 226, 146 |
| `tower`, 30,000, k = 100 | 114, 68 | 219, 157 |
| `tower`, 30,000, k = 2,000 | 123, 98 | 126, 107 |
| `tower`, 300,000, k = 1 | 159, 143 | 568, 435 |
| `tower`, 300,000, k = 10 | 222, 187 | 564, 419 |
| `tower`, 300,000, k = 100 | 274, 241 | 299, 303 |
| `tower`, 300,000, k = 2,000 | 433, 533 | 433, 548 |
| Gaussian, `ip`, 100,000, k = 1 | 422, 253 | 816, 442 |
| The same, k = 10 | 423, 234 | 423, 221 |
| The same, k = 1 for a row's own vector | 131, 94 | 952, 427 |
| 20 variants, `l2`, 100,000, k = 1 for a row's own vector | 125, 125 | 1,244, 632 |

**What remains.** This is still an estimate, and no bound. A rare row is found only as often as its cell is scanned, so a handful of them among
common rows that need few cells can be missed. The case of `RowSearchKnownIssueTest` rose from 0.55 to 1.00 at k = 2 and from 0.86 to 1.00 at k = 5, and from 0.898 to 0.99 at k = 10 once the wider bound applied below 16 results instead of 8.

A case in which a distance limit admits one row had 0.67. I had expected an unscanned cell, but the row's code had an error beyond the margin of 2.45 standard errors,
and similar queries all share that error. While a search has fewer than 16 results, its margin is now 1.6 times as wide.

| Mixtures under `ip` with a recall below 0.9 at some depth | Before | Now |
| --- | --- | --- |
| Numbers 6 to 299, which chose the margin | 3, with 0.67 to 0.84 | 0 |
| Numbers 300 to 599 | 7, with 0.69 to 0.90 | 1, with 0.85 |
| Numbers 600 to 899 | Not measured | 1, with 0.83 |
| Records that a search reads at k = 1 / 10 / 200 | 71 / 111 / 745 | 79 / 129 / 745 |

In the two others, the cell of a row that many queries need is not among the first 40% or so. Allowing the misses of 2 results instead of 5 for the wider bound repaired
only one of them, and scanned 13% to 16% more cells in all searches with few results, so it was not kept. `RowSearchKnownIssueTest` has the other. Of 150 mixtures under `l2`, one has 0.88 at k = 1,000,
as before, and none of 150 under `cosine` misses the target.

## Filters and deleted rows

Tags could not describe a list or an updated value, and their cost followed all rows. Each attribute now has sorted runs of postings, one for each
write, which are merged as in a log-structured merge tree. A run also lists the rows that it retracts, so a filter's bitmap is exact at every revision.
Postings without retractions were not built: after a state is updated in nearly all rows, a filter for the old state would read them all.

A condition costs time for each posting, which is wasted if most rows match. So the search applies it once its ineligible records have cost as
much. If fewer rows match than there are cells, or than four for each scanned cell, it scores them all and is exact.

| Latency in ms beside a million upserts, for 0.01% of the rows | Scalar | List | `$or` | Updated |
| --- | --- | --- | --- | --- |
| 0.5.0, from the report of the bug | 13 | 100 | 895 | 887 |
| Applying all retractions | 1.0 | 0.9 | 5.5 | 4.7 |
| **Looking up few matches among many retractions** | 0.9 | 0.7 | 1.1 | 0.8 |

A cell is replaced once over half of its rows are deleted. If fewer than 32 remain, they join those of the nearest cell, and a page with fewer than 8 cells
is dissolved. After a million upserts were deleted, a query takes 1.2 ms instead of 52.

## Written rows that hide a displacement

The plan subtracted the answer's written rows from its removed ids, since a written row usually replaces a hidden one. But where the
chosen lists are exhausted, distant written rows fill the answer. The more the lists missed, the fewer removals were planned for. With
60,000 built and 30,000 inserted rows in 100 clusters, these are the shares of queries below a recall of 0.8, where 1% is allowed:

| Written rows offset | k = 3,000 behind 10,000 | With a quarter of the clusters deleted | The same, k = 2,000 behind 2,000 |
| --- | --- | --- | --- |
| Every removed id | 18% | Not measured | 12% |
| Only hidden rows | 0% | 7% | 10% |
| Only hidden rows, less one for each excluded id | 0% | 0% | 7% |
| **Only hidden rows that are scattered among the results** | 0% | 0% | 0% |

The last failures were queries in a deleted cluster, whose 3,100 hidden rows preceded every result. The mean rank of the hidden rows
separates that from a replacement, and leaves evenly scattered writes as they were.

## Shards

The lists of a home cover its queries only through trained copies. A written row that lived with its nearest group
would have the overflow's fault, and interchangeable homes would hold different cells and give different answers.
So a row's id selects its shard, and a query asks every shard. Memory and insertions are divided evenly, also for
a single new topic. The price is one call to each shard that the coordinator lacks, and 2.5 to 4 times the cells with 8 shards.
The first 16,384 rows are on every node instead, so that an index with few writes makes no such call.

## Reading while the log is applied

Records and cells are only appended to, and a split copies one page of the directory. A snapshot is therefore a few pointers
and counts, and its readers need no lock. A row and an update carry their revision.

Nodes apply a call at different speeds, and a client never accepts a lower revision than it has seen. If every node answered from
its latest revision, the fastest would make the queries of all others wait, for up to the 70 ms of a large call. A query with a short
timeout therefore gets the snapshot of 200 ms ago, or the first one that reaches its `min_revision`. This follows from the apply times;
its effect on the tail latency was not measured.

Hidden ids were first looked up one at a time, in each of the two merges. With 20% of the rows replaced, that took 13% of a query's
CPU time even after prefetching. One batched lookup into a small set takes 6.5%.

## The rules in detail

These are the rules of release 0.5.0.

| Part of a delta | Held by | A query |
| --- | --- | --- |
| The upserted and deleted ids | Every node | Drops them from the results of the lists. Its first batch allows for their share of the rows |
| Updated attribute values, by id | Every node | Uses them in place of an entry's own values when it scans a list (`index/scan/entry_filter.cc`). A selective filter looks up the rows that match only by an update (`serve/coordinator/updated_rows.cc`) |
| Written rows, in cells of up to 128 neighbors | The replicas of one shard, chosen by the id. The first 16,384 are on every node | Searches them after its lists, up to the distance of its k-th result (`serve/coordinator/written_rows.cc`) |

Cells split as they fill, so they follow rows that are unlike those of the build. No calibration covers them: a search scans
the best cells until few of its results come from the later half (`index/delta/row_search.cc`). The cells at a revision are
the same on every node. A call to another shard names the query's revision. A replica that is behind waits for it for up to half
of the remaining time, and one that is ahead keeps the earlier cells for 5 s. To avoid such waits, a query with a short
timeout gets the revision of up to 200 ms ago, unless its `min_revision` is higher.

| Write | RAM | On | Node CPU |
| --- | --- | --- | --- |
| An upserted row | About 5 bytes for each dimension, and 180 more with three attributes | The replicas of one shard. Other nodes keep 25 bytes | 6 to 13 µs |
| An updated value | 60 bytes for an integer | Every node | 1 to 2 µs |
| A deleted id | 25 bytes | Every node | About 1 µs |

`python -m benchmarks.check_writes DATASET --directory DIR` measured these on one node of an AMD EPYC machine, with drives in RAM,
800,000 rows of `tower`, 64 dimensions, 400 queries, k = 2,000 and a target of 0.9:

| Share of the rows written | 0 | 1% | 5% | 20% |
| --- | --- | --- | --- | --- |
| Deletes: recall | 0.912 | 0.912 | 0.912 | 0.912 |
| Deletes: lists read | 218 | 220 | 225 | 251 |
| Price updates, with a filter for 50% of the prices: recall among the updated rows | | 0.922 | 0.917 | 0.915 |
| The same: lists read | 379 | 377 | 377 | 377 |

benchmarks.md has the figures for upserts.
Searching the written rows adds about 20 µs of CPU time to a query for 8,000 of them, 100 µs for 160,000, and 250 µs for
a million, or several times that with a selective filter. Three cases cost more:

- **A filter on an updated attribute.** The scan looks up the id of every entry, which doubles or triples its CPU time once a fifth
  of the rows are updated. A selective filter keeps its value lists, and reads each newly matching row once.
- **Several shards.** Once a version has over 16,384 upserts, each query makes one call to every shard that its node lacks, and
  fails if one of them has no replica.
- **A search right after a large call.** It waits until the node has applied the call, about 70 ms for 10,000 upserts. With a
  timeout under four times that, it may get `UNAVAILABLE`. Give interactive searches a client that does not write.
