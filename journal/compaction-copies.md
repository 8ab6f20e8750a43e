# The copies of upserted rows, and the decay of the lists

The goal was 10,000 upserts/s into 10 million `tower` rows on 13 cores: 1,300 CPU s for each million upserts, indefinitely.

## Where the time went

One compaction of a million replaced rows, in `compaction_benchmark --stages` with 13 threads on Zen 5. The index is that of 20 nodes: 4 copies, six shards and 200,000 logged queries.
The machine was shared, so the threads waited for a core about half of the time, and for nothing else: the store is in RAM, and tasks of a stage are independent.

| Stage | Seconds until 50%, 90% and all tasks had ended | CPU s | Estimated limit, CPU s | The limit counts |
| --- | --- | --- | --- | --- |
| `route-writes`, its shuffle, `merge-writes`, `scan` | 19, 23, 24 in sum | 47 | 3 | 8.4 GB written and read at 5 GB/s |
| `read-entries`: routing 228,000 queries, and the old entries | 24, 25, 26 | 138 and 17 | 12 | 8-bit products with 160,000 rows, and 0.8 MB of routing data for each query at 20 GB/s |
| `assign`: choosing lists, and the rest | 65, 68, 69 | 415 and 34 | 35 | 2.3e11 8-bit products of 64 components, at 7e9 a second |
| `store-rows` | 7, 8, 8 | 47 | 3 | 7 GB |
| `pack` | 7, 11, 13 | 132 | 25 | The two rotations and the trellis of 50 million entries, as profiled |
| `verify` | 7, 7, 8 | 89 | 25 | The same again |
| `measure` and `calibrate`, with a second round of the gate | 11, 17, 18 in sum | 163 | 40 | 10,000 searches of 4 ms |
| All | 146 | 1,082 | 143 | |

No stage had a long tail. The same compaction took 2,536 CPU s on the slower machine of [write-turnover.md](write-turnover.md).

**The cost of one compaction was not the main obstacle.** That compaction raised the reads from 526 to 644 lists, and above 1.25 times a compaction trains new
lists, for 7,164 CPU s. At a million rows, every fifth compaction did. The lists had to stop decaying before any kernel mattered.

## Options

Single runs of `compaction_benchmark`, each round replacing the oldest 10% of a million `tower` rows with 8 copies. The recall is that of 500 unseen queries at
k = 2,000 with the list counts of the build, which are 192 lists at a recall of 0.910. Losing 0.01 costs about 10% more reads. Unless stated, there are 32,000 training queries.

| Choice of copies | Loss of recall in each round | Recall of the latest rows | Evicted copies |
| --- | --- | --- | --- |
| 0.5.0: set cover by the lists that each query reads, prices from read counts | About 0.004, estimated from its reads | | |
| The build's `RowCover`, with prices that each partition fits in one trial | 0.0026 in the first | 0.915 | 63,000 |
| - Without evictions | 0.0023 in the first | 0.884 | 0 |
| Each partition fills only the slots that its removed rows leave; two trials | 0.0005 in the first, then 0.0022 | 0.889 in the tenth | 30,000 |
| - And the primary is one of the chosen lists | 0.0005 in the first | 0.909 instead of 0.907 in the first | 10,000 instead of 7,000 |
| The version stores the build's prices, and each compaction corrects them | 0.0032, 0.0017, 0.0014, 0.0011 | 0.898 in the fourth | 5,000 |
| - With 1.02 instead of 1.1 times the copies proposed | 0.0033, 0.0021, 0.0018, 0.0015 | 0.893 | 2,000 |
| And each partition adjusts them while it chooses, with 1.17 times proposed | 0.0021, 0.0015, 0.0014 | 0.902 in the third | 12,000 |
| - After a further trial, for 40% more CPU, with 1.2 times | 0.0018, 0.0014, 0.0017 | 0.900 | 15,000 |
| - Read ramps from 0.08 to 10 times a query's lists | 0.0021, 0.0016, 0.0013 | 0.902 | 10,000 |
| - Weights of a query's lists to the power 0.6 | 0.0020, 0.0017, 0.0013 | 0.903 | 14,000 |
| - **100,000 queries** (83,000 kept) | 0.0013, 0.0012, 0.0007 | 0.907 | 11,000 |

- **Local prices are not enough.** A partition proposes about one copy to each list of another partition, which is too few to learn that list's price. A fifth of the
  proposals were then dropped, many of them important. Only the list's own task sees its whole demand, so it corrects the price for the next compaction.
- **Exact slots looked like the answer for one round,** in which they used up the 2% of room that the build leaves. Most lists of other partitions then have no slot for a given
  partition, and its rows take worse ones. I had nearly kept this design on the first round's figure. It was not committed.
- **The overall recall hardly depends on who is evicted,** but the gate also requires the target among the upserted rows. A copy may evict from 1.3 times its price. With 3 times,
  24,000 Gaussian rows needed 70 instead of 58 lists after the first round, and 65 instead of 64 after the sixth.
- **Fewer queries for each row overfit.** Result ramps therefore widen until a row has 180 needs. That gained 0.003 among the upserted rows at a million rows, for 257 instead of 147.
- A SIMD minimum in place of the heap of the lazy greedy choice gained nothing.

Lists of 0.5.0 have no prices, and use the local fit with two trials until their next build.

## Results

Single runs with the gate. These are the lists that 500 unseen queries read, after this many compactions that each replace 10%. Every recall was 0.907 to 0.922.

| Data | | Build | 1 | 2 | 4 | 6 | 10 | CPU µs for each row and compaction |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `tower` 1M | Before | 192 | 200 | 210 | 228 | 201, after training in the fifth | | 83 to 111, and 739 with training |
| | After | 192 | 194 | 197 | 200 | 204 | 214 | 93 to 108 |
| The preset, 300,000 rows, `l2`, not tuned on | Before | 62.6 | 63.4 | 64.6 | 66.7 | 69.8 | | 82 to 105 |
| | After, still evicting from 3 times the price | 62.6 | 63.2 | 63.1 | 62.7 | 62.7 | | 90 to 111 |
| The index of 10M above, which has no prices | Before | 526 | 644 | | | | | 108 |
| | After | 526 | 533 | | | | | 84 |
| `tower` 10M in one shard, with 8 copies and prices | After | 347 | 351 | 357, and 364 after the third | | | | 88 to 96 |

A small index pays for its further training queries with slightly more CPU time for each compaction.

## What stands in the way

| CPU s of a compaction of a million upserts into 10M rows | Before, 4 copies | After, 4 copies, no prices | After, 8 copies |
| --- | --- | --- | --- |
| Merging the writes | 47 | 38 | 36 |
| Routing the queries | 138 | 91 | 84 |
| Choosing copies, and proposing all entries | 456 | 372 | 328 |
| Reading and joining the old entries | 26 | 31 | 48 |
| `pack` and `verify` | 220 | 189 | 351 |
| Exact neighbors and the gate | 193 | 115 | 102 |
| All, with shuffles | 1,082 | 844 | 957 |

These rates are computed from those times for 13 fully used cores. They omit publication, and no cluster has run at them.

| Upserts/s | One version | With a standby |
| --- | --- | --- |
| Before, if every fifth compaction trains as at a million rows. At 10M the first already read 1.22 times | At most 5,700 | At most 2,800 |
| After, with 8 copies | 14,000 | 7,000, or about 8,500 if the standby is compacted half as often |

- **The standby repeats all the work,** so 10,000/s with one needs about 16 cores. Its compaction now has a third of the served one's priority, so that it falls behind first.
  That was not measured under load.
- **The reads at 10M grew by 1.1%, 1.7% and 2.0% in the three rounds that were run.** Ten at the last rate would give 1.2 times, close to the limit of 1.25, so new training is not ruled out there. At a million rows
  they still grew in the tenth, by 1% a round. More training queries are the only option that clearly reduced it, and the search of all queries for each upserted row is then the cost.
- **Nearly every list changes,** so all 85 million entries are encoded twice. Encoding against a list's old reference point would let retained entries be copied. Not tried.
- Not tried either: keeping the routed queries between compactions, which would save at most 84 s, and pruning the queries for a partition. A sample of its rows
  would miss the queries that need a few unusual upserts.

`benchmarks.write_turnover` ran only at 200,000 rows, with 500 upserts/s for 130 s, on five cores of an overloaded machine. It refused no write and completed one compaction
without training. Its latencies mean nothing there: 19% of the queries were refused, and there was no control.
