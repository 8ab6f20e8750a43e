# Training routing and contents against each query's need

On two-tower embeddings (`tower`), a query of release 0.4.0 read 185 lists at 1M rows and 954 at 10M, where a third of the
rows were cold. An offline epoch with exhaustive search took the latter to 231 with exact distances, so most of the growth was
the loss of [the training](training-reach.md). The goals were 3.0 MB per query on `tower` 10M, 0.70 on `rec` and 0.38 on the preset.

A first design (b2ab7c9) was removed, because [eight tests failed](#why-it-was-removed) and no build of 10M rows had shown a gain.
It has been restored and [extended with trained biases](#trained-biases). [training-at-scale.md](training-at-scale.md) has the later changes and figures. To measure lists without codes:

```
./run build list_training_benchmark
out/release/bin/list_training_benchmark DATASET_DIRECTORY ip 215 76000 16  # List capacity, logged queries, threads.
```

Unless a table says otherwise, a pair is the mean over 2,000 unseen queries of the lists that each needs for recall 0.90 at
k = 1,000 / 3,000, with exact distances and 256 groups, from one run of `list_training_benchmark`. `tower` has one logged query for
50 rows, and lists of 300 entries at 1M and 288 at 4M. `rec` has 76,000 and 215.

Two things limit these figures. To save CPU, runs other than those of 0.4.0 and the preset copied only every fourth row, into a
quarter of the room, and scored those rows; the bias of that was not measured. And the machine had a load of 60 to 150 on 32 cores, so
few options were isolated, none at 10M, and CPU times are inflated.

## The design

| | 0.4.0 | b2ab7c9 |
| --- | --- | --- |
| A query's need | Measured once, at most 400, with 30% of the weight | After every second trial, up to 1,280, with 80% |
| Its weight | The need to the power 0.7 | The need. Prices are relative to the partition's mean need |
| A result's value | Rises to the best one | Constant up to the smallest k of the promise |
| A row's candidates | 64 of the lists that its queries published | The 128 best of all nearby lists, for a point between the row and its mean query, with a penalty for price |
| Trials | 4, each of a quarter of the rows | 8 from 1M rows, each of an eighth |
| Routing steps | 2 of 0.4 | 6 that decay, each limited by the readers' ramp width over their variance |
| A short log | Had little weight | Synthetic queries extend it to the number of stand-ins |
| Cold rows | Under a fixed demand | Also at most 4% of the demand |
| Partitions searched | 128 | 256 |

The stages and their messages are otherwise the same, so tasks stay bounded and deterministic.

## Full builds

The gate's mean reads at k = 1,000 / 3,000, from one `local_build_benchmark` run each, with
`promise {min_k: 1000 max_k: 3000 max_excluded_ids: 1000}`, and the CPU µs per vector in parentheses. The query plan also changed
between the two commits, and the load was about twice as high for the second.

| Data | 1be23d5, with the training of 0.4.0 | b2ab7c9 |
| --- | --- | --- |
| `rec` | 95.5 / 180.2 (542) | 85.7 / 160.8 (799) |
| `text` | 63.5 / 118.6 (391) | Not run |
| `tower` 1M | 127.2 / 242.8 (652) | Not run |
| `tower` 10M | Not run | Stopped after five of eight trials, at about 440 µs; it may exceed the budget of 1,000 |

## Why it was removed

| Test that fails at b2ab7c9 | What is known |
| --- | --- |
| `test_queries_without_the_noise_of_their_log_keep_the_tail_rule` | 1.85% of the queries fell 0.10 below the target. See below |
| `test_small_kind_of_query_that_misses_the_target_is_corrected[0.05-1000]`, `test_mild_drift_of_generated_queries_is_corrected` | Their setup no longer finds traffic that is hard enough: a recall of 0.886 where it needs under 0.87, and 272 queries where it needs over 300 |
| `test_every_k_reaches_the_target_with_many_tied_distances`, `test_reshard_keeps_more_queries_on_one_node_and_the_promise` | Not investigated. Both pass after the revert |
| `QueryPathTest.ScansFurtherWhenTheNearestIdsAreDenied` | It reads `repeated_scans` on node 0, which forwards the query with the new lists. The other nodes did repeat their scans |
| `QueryPathTest.LeavesScansToOtherReplicasWhileADriveIsStalled`, `RefusesAnOverloadAndThenRecovers` | The second, like the test above, passes if its search has `is_forwarded`, which keeps it on node 0. The first was not investigated |

The first comes at least partly from the constant value of results, which e9b41c1 removes. These are that test's data with five seeds,
of which the test uses the first:

| | Queries 0.10 below the target, % | Mean reads |
| --- | --- | --- |
| 1be23d5 | 0.75, 0.05, 0.10, 0, 0 | 18.3 |
| b2ab7c9 | 1.85, 0.20, 0.65, 0, 0.30 | 19.5 |
| With values that rise to the best result | 0.15, 0.05, 0.15, 0.05, 0.60 | 18.0 |

With the first seed, 64 candidates gave 0%, trials of a quarter of the rows 1.3%, and 30% of the weight for a query's own need 1.55%.
I had assumed that constant values help and never isolated them. Every figure of the new design below has them, and neither the
datasets nor the whole suite ran at e9b41c1.

## Options

All of these had twice the logged and synthetic queries that were adopted, six trials, and a cold threshold of a tenth of the mean demand.
Each indented row changes one thing in the row above it that is not indented.

| `tower` 1M | Lists |
| --- | --- |
| 0.4.0, with six times the log | 101.0 / 205.7 |
| Own needs, constant values, synthesis, ramps from 0.3 to 2.5 needs; published candidates; final cells as in training | 101.8 / 188.5 |
| - Final cells from the entries, as in 0.4.0 (kept) | 99.9 / 184.1 |
| - Ramps from 0.1 to 4 | 100.1 / 187.2 |
| - Needs times 2 instead of 1.1 | 102.3 / 186.5 |
| - A routing step of 1.0 | 104.3 / 192.3 |
| - Four times the synthetic and logged queries, and 1,200 for each row | 103.4 / 191.1 |
| - 160 candidates near a point with 20% of the row, whose price rises by 0.3 instead of 0.7 | 105.7 / 198.4 |
| - The same without synthesis | 105.6 / 205.4 |
| 128 such candidates, ramps from 0.15 to 3.5, needs times 1.4, cells from the entries | 98.1 / 184.3 |
| - A price exponent of 0.7 instead of 0.38 | 105.7 / 200.2 |
| - A price penalty of 0.05 instead of 0.2 | 101.2 / 190.7 |
| - 12 copies | 90.9 / 173.3 |
| The same with 60% of the row (kept) | 96.5 / 178.6 |
| - The row alone | 99.1 / 180.2 |
| - 64 candidates | 98.6 / 181.3 |
| - A price penalty of 0.4 | 98.0 / 179.3 |
| - 30% of the stand-ins | 98.2 / 180.4 |
| - Biases trained on each list's gain per read, relative to the index's | 94.9 / 176.5 |
| - A routing step of 0.7 | 94.0 / 174.9 |
| - 12 trials, with a price exponent of 0.28 | 91.3 / 170.0 |

| `tower` 4M, five trials | 256 groups | 1,024 groups |
| --- | --- | --- |
| Published candidates | 155.5 / 289.2 | 151.8 / 280.5 |
| 160 candidates with 20% of the row | 150.0 / 286.9 | 146.1 / 277.9 |

| `rec` | Lists |
| --- | --- |
| 0.4.0 | 75.3 / 156.4 |
| As the last unindented row of `tower` 1M | 71.5 / 143.4 |
| - Trained biases | 74.4 / 148.9 |
| - 64 near candidates and 48 published ones, for a third more CPU | 68.8 / 139.7 |
| Eight trials, steps of 0.6, momentum in the prices | 75.8 / 147.1 |
| Eight trials, limited and decaying steps, the 4% rule (kept) | 69.6 / 139.8 |
| - 30% of the row | 71.7 / 142.8 |
| - Price exponents of 0.22, 0.08 and 0.5 | 72.1 / 144.3 |

The preset at 2M rows went from 30.9 / 74.5 to 31.3 / 69.9, and at k = 100 from 10.1 to 13.2. That run had the momentum and the
low cold threshold, with which it made 40,300 lists instead of 24,200.

A log of 2 queries for 20,000 rows, opposite in direction to the rows, makes 99.9% of the results of similar queries hot, against
0.04% without a log. That is a unit test. Ratios of 1,000 and 12,500 rows for each query were not measured on the datasets.

## What failed

- **Larger routing steps diverge.** In the unit test with queries unlike the rows, a step of 0.6 took recall from 0.88 to 0.26. With the limit
  and without decay it was 0.43 or 0.90, depending on an unrelated constant. Under a squared distance a group's score ignored the
  biases that compensate for its lists' moves. With that corrected, and the decay, it is 0.89 to 0.93, but 0.67 if the largest step is 0.9, so some cause remains.
- **Momentum in the prices** amplified the noise of about 30 sampled entries for each list. Lists of a unit test were 92.7% full instead of 94.8%.
- **A lower cold threshold alone** makes hot lists of rows that few queries need, and those outrank better ones. Recall fell from 0.917 to 0.877
  in the unit test with varying norms. Bounding the cold rows' total demand keeps 0.915.
- **The published candidates were not the main loss**, which I had expected: at 4M the search of all lists gains 1 to 4%.
- **Synthetic queries saturate.** Twice the stand-ins gained 3% at k = 3,000, and eight times lost 1% against that. Nearly all CPU is
  proportional to the queries, so they were halved for the build budget.
- **Narrow ramps**, as in the offline prototype, gained nothing over wide ones.

## Trained biases

The gate's figures for `tower` 10M at k = 1,000 / 3,000, from one `local_build_benchmark` run each on 10 cores of Zen 5. A list has 12 KiB,
and one read may cover several. Release 0.4.0 read 954 lists over that range of k.

| | Reads | Recall | MB of routing | CPU µs per vector |
| --- | --- | --- | --- | --- |
| The first design | 278 / 470 | 0.924 / 0.917 | 0.96 / 0.96 | 615 |
| **With the options marked as kept** | 215 / 353 | 0.919 / 0.910 | 1.14 / 1.79 | 665 |

With the kept options `rec` reads 88 / 160 and `text` 74 / 131, against 96 / 180 and 64 / 119 in the earlier builds of 1be23d5.
The loss on `text` is not explained; its 1.22 MB of routing suggests the group cells. None of these builds has the balanced space for `ip`.

The other figures are the mean lists that 1,000 unseen queries need for recall 0.90 at k = 2,000, with exact distances and all groups,
from one run of a throwaway driver. `tower` 2M is emulated by halving the rows, k and the capacity, which gave 168 where the full size,
with 16 trials, gave 167. Each indented row changes one thing in the unindented row above it.

| | `tower` 2M | `rec` |
| --- | --- | --- |
| The first design (full size) | 176 | |
| 12 trials whose last eight make the final choices, with prices from the remaining room | 168 | 100 |
| - Steps whitened by the readers' covariance | 176 | 105 |
| - Twice the step | 168 | |
| - Steps that halve after 16 instead of 4 (6 kept) | 165 | |
| - Ramps from 0.3 to 2.2 needs | 179 | |
| - Synthetic queries in place of most stand-ins | 172 | 106 |
| - 256 candidates | | 99 |
| - No cold rows | | 101 |
| - A freely chosen primary | | 101 |
| - Biases trained on a list's total gain per read | 159 | 102 |
| - The same with 2.5 times the step | 397 | |
| Biases trained on the gain per read **and entry** (kept), steps that halve after 12 | 148 | 105 |
| - On the total gain | 158 | 117 |
| - Ramps from 0.08 to 6 (0.1 to 5 kept) | 146 | |
| - Synthetic queries with 1.5 times the noise (1.4 kept) in place of most stand-ins | 144 | |
| - Three times the stand-ins | 153 | |
| - Twice the results for each query | 145 | |
| **The kept options,** with 0.7 of that bias step and a separate `spill` | 152 | 104 |

A list that more queries read attracts more rows until its price follows, so its total gain makes the biases diverge. The gain for each
entry does not. Biases still cost `rec` up to 5%. Final choices in the last trials save a quarter of the training's CPU and fill the lists to 99%
instead of 97%, but need a new exchange between stages, which was not built.

| Emulated `tower` 10M, with trained biases | Lists |
| --- | --- |
| float32 cells; 4-bit cells (kept) | 231; 233 |
| Cells from the entries, shifted as in 0.4.0, which omits the biases | 273 |
| 1,024 groups; 400 groups | 234; 300 |
| 400 groups, regrouped after training; 800 of half the size | 312; 277 |
| The logged queries themselves | 168 |

Cold rows hold 0.8% of the results. What remains is overfitting to the log, and the routing above the lists.
