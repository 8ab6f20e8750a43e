# Training the lists of a large index

[Joint training](joint-training.md) had three faults. Each partition searched 256 partitions for all the training queries that it owns,
which is the whole index only up to 10M rows. Groups and partitions had untrained cells. And `text` read 15% more than with release 0.4.0.
At 40M rows of `tower` it also crashed, on a query that needed more lists than were ranked.

Unless a table says otherwise, a figure is the mean number of lists that 2,000 unseen queries need for recall 0.90 at k = 2,000, with
exact distances and all groups, from one run of a throwaway driver. It halves the rows, k and the list capacity, which adds noise to the prices:
`rec` needed about 6% more lists than at full size. *Small* sets stand for 800,000 rows in 50 partitions, the others for 2M.

## Where a query's results are

10M rows of `tower` stood for larger indexes: the partitions were those of that size, and the results the best 200 or 20. Cells are the share of
1,000 queries' results in the searched partitions and the longest rows: the mean, and the 2nd percentile.

| Partitions searched | 100M | 1 billion | 1 billion, `--norm-sigma 0.25` |
| --- | --- | --- | --- |
| The owner's best 256 | 0.921, 0.37 | 0.855, 0.20 | 0.872, 0.50 |
| The owner's best 1,024 | 0.977, 0.76 | 0.930, 0.40 | 0.936, 0.65 |
| The owner's best 4,096 | 0.998, 0.99 | 0.966, 0.60 | 0.978, 0.85 |
| The query's best 64 | 0.946, 0.71 | 0.881, 0.40 | 0.855, 0.60 |
| **The query's best 256** | 0.993, 0.95 | 0.966, 0.75 | 0.947, 0.75 |

Queries with one owner share an interest, and differ in their second one. Together they need over 5,000 of 25,000 partitions, so reading more
samples cannot scale. Searching the previous pass's lists, which I had planned, would need the same partitions' lists, and was not built.

So the queries travel instead. An owner searches 128 partitions for a bound, and also sends each query to the rest of its own best 256. In the `cluster`
stage these report the scores of its sampled results and of some ranks of their lists. Three trials report the score of the best list that holds each result.
The owner derives the ramps from scores alone. No stage was added, and owners no longer read lists or choices.

| `tower`, 50 partitions | Lists |
| --- | --- |
| Owners read all lists; the partitions report | 143.4; 142.8 |
| With half the routing step: the owner searches all partitions | 146.4 |
| It searches 4 | 388.9 |
| **It searches 4, and each query asks its best 24** | 146.8 |

Measuring after every trial instead of three gained nothing (121.9 both, small `tower`).

### Overloaded partitions

With `--norm-sigma 0.25` at 100M rows, the partitions of the longest rows received nearly all 8 million queries. Their `cluster` tasks took up to 137 CPU seconds,
against a mean of 23. A partition samples its queries for a trial, but must measure all of them. Above 20M rows the number of queries therefore follows the share of
partitions that own them, as an estimate of the needed rows. Its effect on the lists was not measured. The limit of a row's effort fell from 8 to 4;
3 costs 0.7% on small `tower` with those norms. The hottest task still grows with the queries. Dividing its measurements among tasks would end that.

## Cells of groups and partitions

The share of a query's needed lists that are outside its best groups, whose number grows with its need. Rows after the first were fitted offline to 30,000 logged queries.

| `tower`, a typical query's groups | 48 | 96 | 192 |
| --- | --- | --- | --- |
| Untrained: weighted by the 8th power of the best product | 0.113 | 0.045 | 0.0152 |
| The plain mean | 0.106 | 0.040 | 0.0121 |
| **Lists weighted by how often they are the best, minus the mean gap** | 0.103 | 0.036 | 0.0088 |
| The same with the group's entries as queries | 0.147 | 0.068 | 0.0257 |
| Ridge regression of the best list's score | 0.098 | 0.033 | 0.0065 |
| Gradient steps on all groups together | 0.103 | 0.037 | 0.0099 |
| Each group's true best score | 0.011 | 0 | 0 |

The regression is better, but costs the square of the dimension and needs queries without results in the partition. With the chosen cells and 128 groups, `rec` needs 113.9 lists instead of
129.5, and 110.3 with all groups. The nodes above the partitions are still untrained.

## The loss on `text`

The routing steps diverged. I had blamed the group cells, then the biases.

| Small sets | `text` | `tower` | `rec` |
| --- | --- | --- | --- |
| Steps of 0.6 | 83.1 | 119.2 | 90.3 |
| - No trained biases | 75.8 | 121.5 | 90.7 |
| - Biases relative to the list's group | 82.4 | 121.2 | 91.2 |
| - Each reader weighted by its own marginal gain | 58.8 | 124.9 | 97.1 |
| - By the square root of that | 78.2 | 119.6 | 89.0 |
| - Each query's demand divided by that square root | 82.6 | 118.8 | |
| **Steps of 0.3** | 56.5 | 121.9 | 88.4 |
| Steps of 0.15 | | | 89.1 |
| No steps and no trained biases | 58.0 | | |

It is a drift, not an oscillation: successive steps of a list have a cosine of 0.3 to 0.45. Limiting a step to 0.3 deviations of the readers did not help (79.0 against 76.3 at 2M).
A step assumes that all queries gain equally from their last list, but the medians of different owners span a factor of 18. Lists then compete for queries whose
thresholds only follow. Weighting by each query's gain ends the divergence, but loses on the other sets, and correcting only the gains above or
only those below the typical one does not end it (79.7 and 77.5). I did not find out why. So the step is smaller, and some data may still diverge.

## Other options

| Small sets | `tower` | `rec` |
| --- | --- | --- |
| One logged query for 50 rows (27 for `rec`) | 121.9 | 88.4 |
| For 1,000; for 12,500; no log | 134.4; 150.2; 151.4 | |
| Four times the logged and synthetic queries, with less noise, for twice the CPU | | 87.4 |
| Logged queries at half the weight, and synthetic ones less like them | 123.7 | |
| Stand-ins at 0.3 of their weight | | 91.0 |
| 256 candidates, nearer to the queries | | 90.1 |
| Ramps from 0.25 to 3 needs | | 86.7 |
| 12 copies, in bytes | -3.8% | |
| **Lists of two thirds of the entries,** in entries read | -9.4% | |
| Lists of half the entries | | -6.8% |

The short logs kept the index space of 4,000 queries. With stand-ins at 0.3, the logged queries of `rec` themselves need 66 lists, and synthetic queries recover almost none of that gap.

Three replicas of 8 copies already take 1,030 of the 1,150 bytes of the flash budget, so 12 copies are not the default. A residual list now has 8 KiB instead of 12
if that holds 175 entries. Lists of 4 KiB would be limited by a drive's rate of reads.

## Full builds

The gate's mean lists at k = 1,000 / 3,000 on held-out queries, with `--k-range 1000:3000 --max-excluded-ids 1000`, from one build each on a loaded Zen 5 machine.
MB is the mean of the two. `rec` and `text` still had an effort limit of 8.

| Data | 0.4.0: lists; MB | Now: lists; MB | Routing MB | CPU µs per vector |
| --- | --- | --- | --- | --- |
| `tower` 100,000 | 69 / 123; 1.18 | 88 / 163; 1.03 | 0.2 | 480 against 453 |
| `tower` 500,000 | 112 / 209; 1.97 | 122 / 230; 1.44 | 0.3 / 0.4 | 463 against 463 |
| `tower` 1M | | 123 / 240; 1.48 | 0.35 / 0.50 | 669 |
| The same with `--keep-mean` | | 122 / 237; 1.47 | 0.34 / 0.53 | 740 |
| `tower` 10M | 954 over that range; 11.7 | 248 / 462; 2.91 | 0.96 / 0.97 | 804 |
| The preset, 10M | 0.48 when served | 50 / 90; 0.57 | 0.28 / 0.39 | 350 |
| `rec` | 96 / 180; 1.13 | 92 / 164; 1.04 | 0.35 / 0.56 | 534 |
| `text` | 64 / 119; 0.75 | 62 / 115; 0.72 | 0.25 / 0.35 | 436 |
| `sift`, 2M | 87 / 142 | 82 / 135; 1.34 | 0.50 / 0.67 | 778 against 502 |

For k uniform in that range, `tower` 10M reads 2.95 MB. With the balanced space, but before these changes, it read 2.20 / 4.00 MB in lists of 12 KiB.
The figures of 0.4.0 for `rec` and `text` are those of [joint-training.md](joint-training.md#full-builds). Before the balanced space and these changes `rec` read 88 / 160; which of them lost 2% was not isolated.

### The tail rule

[read-ramps.md](read-ramps.md) continues this. **The preset reads more than with 0.4.0,** although the two figures come from different methods. Its mean recall at k = 1,000 is 0.927 and its 1st percentile 0.815,
so the rule for the hardest 1% of the queries sets the count. The same holds for [`tower` at 40M](tower-fleet.md), which reads 5.9 MB. I tuned on the mean need, which hides that.
The cause is not isolated. The suspects are the fitted cells, which favor the queries of the log, and the weight of a hard query. On the preset at an emulated 4M rows, trained biases change nothing
(54.6 against 54.9), and steps of 0.6 lose (58.2).

### What bounds `rec`

The goal is 0.70 MB. At k = 2,000 the results alone fill 9.3 lists, or 0.08 MB, but a query needs about 104 with exact distances, and the codes and the tail rule add about a fifth.
The queries that the lists were trained on need about 28% fewer than unseen ones. So even a log without a gap to the traffic would reach only about 0.75 MB with these lists and codes.

## Not done

- Final choices in the last trials would fill the lists to 99% and save a fifth of the CPU; see [joint-training.md](joint-training.md#trained-biases).
- Starting from the served version.
- The result ramps ignore `--k-range`. An index for k up to 100 is trained for thousands of results, so a row at the edge of the data can lack copies.

## The rules in detail

These are the rules of release 0.5.0.

The *training queries* are the distinct rows of `--queries`, or of the nodes' live sample, that
are not near a calibration query, up to one for 12 vectors. A `rebuild` without `--queries`
adds those of the version that it rebuilds. One vector in 24 stands in for what they lack. A log with fewer queries than that
is extended with *synthetic* ones, drawn around the logged ones, so even a short log decides which vectors are hot. A log of
wide groups supplies none. The query files must not change until `assign` has ended.

A vector's *demand* is the weight of the training queries that have it among their best 4,600 results.
Better results count more. A query's *need* is the number of lists that it had to read
for about 90% of its results in the last trial. A vector's copies go to lists that its queries reach within their need, and
each list's routing vector moves toward the queries that gain from it. More queries come to read a list whose entries
gain more for each read than those of its neighbors. The last trial fits the centroids of groups and partitions to their best lists.
Above 20 million vectors, an index whose queries need few of its vectors gets fewer training queries.

| Vector | Entries | A query reads its lists |
| --- | --- | --- |
| Hot | A primary, and a copy in each list where the results gained exceed the list's price: from none to hundreds | If it is near them; under `ip`, in direction |
| Cold: under 0.4 of the mean demand, in a partition that is mostly cold | One, in a list that is about 85% full | If they score better than the remaining hot lists |

The cold vectors of a partition have at most 4% of its demand, or of that of as many average vectors if this is more.
`--copies` is the room for each hot vector. Under `l2` and `cosine` nearly all vectors are hot. Under `ip`
with varying norms most of a large input is cold, so its lists are much smaller. Traffic that needs cold
vectors reads more lists for the same recall, until a build trains on it.

`list_training_benchmark` trains the lists of a dataset in memory, and prints how many of them
unseen queries need with exact distances. This example has lists of 215 entries, 76,000 logged queries and 16 threads:

```
./run build list_training_benchmark
out/release/bin/list_training_benchmark /data/rec ip 215 76000 16
```
