# Choosing each query's lists

A query must choose all of its lists before the first read, and every percent of margin is a percent
of the drives' bandwidth. Queries differ a lot: the count that one needs for recall 0.90 has a
standard deviation of 1.3 to 1.6 in its base-2 logarithm.

The offline figures below come from recorded recall curves of the real scanner at k = 1,000, with
cross-validated predictions. Each is the mean number of lists for a mean recall of 0.903 with at most
0.55% of queries below 0.80. The curves were recorded with the codes and spilling of that hour, so
compare within a column only.

## The predictor

The features are logarithms of the mean score, the score gap and the mean primary count in seven
bands of ranks, each twice as long as the one before. The label is the logarithm of the lists needed.

| Predictor | `sift`, 2M rows, 9,000 queries | Generated, 2.15M rows, 6,000 queries |
| --- | --- | --- |
| Fixed count | 232.7 | 201.9 |
| **Ridge regression, 230 candidates** | **132.8** | **93.3** |
| The same, 64 / 128 / 500 / 1,000 candidates | 137.3 / 134.4 / 132.1 / 131.7 | 125.9 / 93.8 / 91.8 / 91.4 |
| + gaps between group scores | 131.5 | 92.3 |
| + the query vector | 131.4 | 93.3 |
| + quadratic terms | 133.0 | 93.9 |
| A second regression for the tail | 132.8 | 92.3 |
| Boosted trees | 133.1 | 93.8 |
| One hidden layer of 32 units, 350 candidates | 132.3 | 93.3 |
| Regression on the count that equalizes marginal recall, 350 candidates | 131.6 | 91.2 |
| The same policy given each query's true need | 133.9 | 89.5 |
| The best allocation given each query's whole curve, no tail rule | 122.3 | 84.0 |

I expected to need boosted trees. They predict better (residual 0.51 against 0.56 on `sift`) and save
nothing, because cost is flat near the optimum. Only the number of candidates matters, once it falls
below the list count. It was first a function of k, and is now twice the pilot's largest count.

Inference takes 1.2 µs for 400 candidates and 3.3 µs for 1,600 (`probe_inference_benchmark`, loaded
machine). It uses `util/portable_math.h`, since the C library's `log` may differ between nodes.

## From prediction to count

Giving every query its predicted need wastes lists on hard queries, where a list adds little. The
mean is cheapest with a count proportional to about the square root of the need, but that starves the
tail. The policy is the larger of that term and a floor proportional to the need, with an upper limit.
The tail rule then costs 0.2% on `sift`, 4% on generated data and 4-5% on 500,000 rows of `text`.

| Problem | How it showed | Change | Effect |
| --- | --- | --- | --- |
| Fitting the two offsets alternately can converge on the floor alone | Mean recall of 0.915-0.934 at k = 1,000 only; the offline search did not show it | Search the floor on a grid, with the smallest mean offset for each | 45.9 to 37.8 lists on 500,000 rows of `text` |
| Some curves stay flat and then jump, as when a cluster of near-duplicates is in one far list. Measurement stopped on the flat part | The same symptom; I first took this for the whole cause | Small steps until a query is above the tail level | 49.2 to 46.7 lists |
| With 32 groups, a fit needed more lists than another with 64 | 56.1 against 46.7 lists, in two fits that also had different queries | At least 64 groups from k = 1,000 | Not isolated |
| With one or two lists, interpolation between values of k is not conservative | The property test's collinear input failed the gate at k = 14, between knots 10 and 20 | At least 8 lists | The input builds |

Lower floor slopes (0.3 to 0.85) and expectile regression for the floor were no better, and boosted
quantile regression gained 2%.

The upper limit is the 99th, 99.7th or 100th percentile of the counts. The search pays one list on
average for every 50 that it takes off the limit, since the largest queries set the tail latency. The
weight is a judgment, not a measurement.

## Margin and gate

| Option | Margin at k = 1,000, computed for a deviation of 0.05 | Problem |
| --- | --- | --- |
| The gate's lower 95% bound must reach the target | About 0.010, or 10% more lists | Needed so that 999 of 1,000 healthy builds pass |
| The fit's lower 95% bound reaches the target | 0.0012 | A user's check on 2,000 queries fails about one time in six |
| **A check on 2,000 fresh queries passes 99 times in 100** | 0.003 | |

So the confidence comes from the fit, and the gate is an independent test that refuses only on strong
evidence: 4.27 standard errors, or a binomial probability below 10^-5. The price is that a published
report can show a mean or a 1st percentile slightly under its limit. A build of 100M generated vectors
showed 1st percentiles of 0.789-0.805 on the gate's 1,000 queries, before the first two fixes above.

The fit and the margin share 4,600 queries: the margin is calibrated on ten-fold held-out predictions,
and the remaining choice is among a few hundred strongly correlated policies.

All of `sift` with k = 1 to 10,000, before learned spilling and before the joint search of the offsets,
kept the promise on 2,000 unseen queries:

| k | 1 | 10 | 100 | 1,000 | 1,537 | 3,000 | 10,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mean recall | 0.9005 | 0.905 | 0.903 | 0.915 | 0.905 | 0.902 | 0.904 |
| Lists | 26 | 30 | 50 | 166 | 179 | 245 | 512 |
| Fixed count, no margin | 32 | 35 | 58 | 263 | 305 | 410 | 721 |

## Cost of calibration

| Change | Effect |
| --- | --- |
| List cache of 64 MB instead of 672 MB, double steps above 1.5 times the pilot's count, a pilot of 400 queries instead of 600 | 174 to 109 CPU s on 2M `sift` rows, k = 1,000 to 3,000; not measured separately |
| The same small cache on S3 | A mistake: 149 to 710 CPU s at 1M rows. A remote store keeps the large cache |

What remains is mostly the scan kernel, run about six times for each query and knot. A scanner that
could report results for a prefix of its lists would remove most of that, but calibration would no
longer run the serving code.

## A gate failure between knots

Counts between knots are interpolated on the assumption that the logarithm of the count is convex in
log k. With 9,000 identical vectors among 10,000, the count saturates as k approaches the vector count,
and the gate refused a healthy build at k = 4,062 with a recall of 0.885. A denser grid would only make
that rarer. Instead, an interval that fails takes its upper knot throughout, and the gate runs again on
the same queries. Reusing them is a small leak, but the second model reads strictly more, each interval
is changed at most once, and a failure at a knot is still final.

## Skipped groups and the tail rule

With [overlapping shards](shard-overlap.md), a query stays on its home if that lacks few of its groups.
On 2M preset vectors in 8 shards, keeping 73% of the queries there raised the lists at k = 1,000 from 44
to 61. Mean recall was 0.911, so the tail rule was paying. The first table replays the policy search on
recorded curves.

| Option, k = 1,000 | Lists |
| --- | --- |
| Current policy | 63.7 |
| A floor with slope 1 or 1.3 | 58.2 |
| + the skipped share as a feature | 56.2 |
| + a second regression for the tail | 56.5 |

I expected the feature to solve it. But the queries in the tail were hard ones whose recall stopped at
0.73 to 0.86 with any number of lists. They must not skip at all. The limit on the skipped share is
therefore divided by the difficulty that the nearest groups predict. Weighting the skipped groups by a
softmax of their scores instead of by rank predicted the loss hardly better (correlation 0.78 against 0.74).

| Queries on one shard, replayed | 31% | 70% | 80% | 87% |
| --- | --- | --- | --- | --- |
| One limit for all | 44.4 | 51.9 | 83.2 | Promise not kept |
| Divided by the square root of the difficulty | | 47.8 | 58.4 | 100.4 |
| **Divided by the difficulty** | | 46.7 | 53.5 | 86.9 |

A real calibration with 74% on one shard then needed 44.4 / 102.8 lists at k = 1,000 / 3,000, instead of
60.6 / 118.2; that includes the adaptive group count. The default share was chosen on 10M preset vectors
in 40 shards with an overlap of 6:

| `--skipped-share` | 0 | **0.05** | 0.07 | 0.1 |
| --- | --- | --- | --- | --- |
| Queries on one shard | 52% | 87% | 90% | 92% |
| Lists | 57.5 / 119.9 | 59.8 / 124.1 | 61.8 / 126.4 | 64.2 / 129.7 |

## What the tail rule and the margin cost

Replayed on the 4,600 fit curves of `sift`, as mean lists (largest count):

| Policy | k = 1,000 | k = 3,000 |
| --- | --- | --- |
| No limit on the count | 132.5 (1,239) | 224.1 (1,288) |
| Limit of 3 times the mean | 131.8 (397) | 223.9 (672) |
| 2.5 times | Tail rule not kept | 223.4 (560) |
| 2.25 times | | 225.7 (504) |
| 2 times | | Tail rule not kept |
| No tail rule | 128.5 (489) | 218.4 (759) |
| A margin of 95% confidence only | 129.3 (939) | 219.5 (2,047) |

A limit is nearly free until the queries that it cuts off fill the 1% tail, so on `sift` the largest
count cannot fall below 2 to 3 times the mean. The search now also tries the 95th, 97.5th and 98.5th
percentiles, and pays one list for every 25 that it takes off the limit. The margin costs 2% more than
the least that the promise permits, which bounds what more calibration queries could gain. It stays.

## Results

These figures are from release 0.2.0, in which easy queries compensated for hard ones. Each row
is one build with default settings, checked on 2,000 unseen queries against exact search:

```sh
out/release/bin/probe_model_benchmark --base DIR/base.fbin --learn DIR/learn.fbin \
    --queries DIR/query.fbin --metric cosine --directory /tmp/store --baselines
```

The figures are counts, so they do not depend on the machine. Cells are mean recall / mean lists. The
last column is the largest share of queries more than 0.10 below the target at any k >= 1,000.

| Data | Target | k = 1 | 10 | 100 | 1,000 | 1,537 | 3,000 | 10,000 | Tail |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `text` | 0.90 | 0.911 / 11 | 0.905 / 10 | 0.905 / 16 | 0.911 / 47 | 0.905 / 58 | 0.903 / 83 | 0.904 / 198 | 0.90% |
| Generated, inner product, 2M | 0.90 | 0.934 / 8 | 0.927 / 8 | 0.907 / 11 | 0.903 / 50 | 0.903 / 68 | 0.903 / 114 | 0.904 / 317 | 0.30% |
| `sift` (1) | 0.90 | 0.901 / 29 | 0.906 / 30 | 0.903 / 48 | 0.902 / 135 | 0.903 / 160 | 0.902 / 223 | 0.903 / 469 | 0.60% |
| 200,000 sentences, all-MiniLM-L6-v2, 384-d (1) | 0.90 | 0.917 / 13 | 0.907 / 11 | 0.904 / 15 | 0.902 / 52 | 0.902 / 71 | 0.903 / 121 | 0.903 / 358 | 0.95% |
| `text`, first 500,000 | 0.80 | 0.833 / 8 | 0.870 / 8 | 0.832 / 8 | 0.828 / 22 | 0.829 / 28 | 0.808 / 41 | 0.811 / 119 | 0.70% |
| | 0.95 | 0.959 / 11 | 0.955 / 12 | 0.955 / 20 | 0.954 / 55 | 0.954 / 72 | 0.953 / 113 | 0.953 / 309 | 0.60% |
| | 0.99 | 0.994 / 36 | 0.993 / 34 | 0.992 / 49 | 0.992 / 129 | 0.992 / 166 | 0.992 / 257 | 0.993 / 712 | 0.05% |

(1) Built by release 0.1.0. With `--k 1000,1700,3000`, this release gives `sift` 0.903 / 136 at
k = 1,000 and 0.902 / 226 at k = 3,000, with a tail of 0.60%.

The next table compares mean lists with two baselines: a fixed count, and SPANN's rule of a distance
ratio with an upper limit. Both are tuned on the test queries themselves, with no margin. The quantile
rows add `--k 1000,3000 --quantile 0.9`.

| Data | Requirement | k | Probe model | Fixed count | Distance ratio |
| --- | --- | --- | --- | --- | --- |
| `text` | Default promise | 1,000 | 47 | 101 | 101 |
| | | 3,000 | 83 | 159 | 159 |
| `text` | 90% of queries reach 0.90 | 1,000 | 63 | 104 | 104 |
| | | 3,000 | 114 | 167 | 167 |
| `sift` (1) | 90% of queries reach 0.90 | 1,000 | 209 | 331 | 325 |
| | | 3,000 | 361 | 556 | 550 |

At k <= 100 the model gains little, and at k = 1 its margin can make it read more than the baselines.

## The rules in detail

These are the rules of release 0.5.0.

### Sample queries

| Source | Used when | Note |
| --- | --- | --- |
| `--queries FILE` | It has at least 300 distinct queries | Calibration uses up to 6,000, or 12,000 from 10 million vectors, and the shard design more. Fewer mean a wider margin and more reads; under 600 cannot establish the 1% rule with 95% confidence |
| The nodes' live sample | There is no file, and the model tag has answered at least 300 distinct queries | Only those in the embedding space of the served version, so none after `drop` or `unpublish` |
| The served version's sample | The nodes have fewer, as after a restart | A version stores the real queries of its calibration. One of 0.3.0 or earlier lacks them, so `recalibrate`, `reshard` and `rebuild` then need `--queries` |
| Base vectors | Otherwise, under `l2` and `cosine`. An `ip` build is refused; pass its input as `--queries` if the queries are items. `recalibrate` and `reshard` refuse a sample of 1 to 299 instead | `build` and `status` say "base vectors only". Queries from another distribution may miss the target until the first recalibration |

Lists give a higher recall to the queries that they were trained on, and to near
duplicates of those, such as a user's next vector. Calibration therefore holds out whole *groups*. A query's group ends at the
largest distance, up to 0.7 of that between typical queries, beyond which the log has a gap.

- No query of a calibration query's group trains the lists. For a group with up to 1% of the distinct queries, none designs the shards
  unless the log has few others.
- A *wide group* has its gap only around its mean, as with users whose vectors change by 70% to 100%. If 60% of the queries are in
  such groups, none of the log trains the lists.
- If over a quarter of the sample repeats such groups, each counts as one query with the weight of all.
- A version stores its trained queries with 8 bits per dimension. `recalibrate` and `reshard` omit them and such groups around them, and are
  refused if too few others remain; `rebuild` then works. The file of the build itself has enough others.
- A query with four times the mean weight appears in every round, about in proportion to its requests. From 2% of the requests it is a kind
  of its own.

### Calibration

The build computes the exact neighbors of the sample and searches it with the serving code, in up to five
rounds:

| Round | Queries | Result |
| --- | --- | --- |
| Pilot | 1/15 | A regression from group scores to a query's difficulty, how many groups to score, whether to rank the later lists of each group lower, and a first list count |
| Fit | The rest | For each of up to 15 values of k, a regression from a query's centroid scores and position to the lists with which its expected recall is the target, and the margin that keeps the promise |
| Exclusions | Up to 600 of the above, or 1,500 for a k below 100 | For those values of k and several exclusion counts, the larger k whose lists keep the promise, and the counts of a precise tier |
| Filters | With attributes, 200 to 1,000 of the above | For each attribute, a regression to the matching entries that a filtered query reads |
| Gate | 1/6 | Recall, reads and MB by k with 95% intervals, and routing bytes, also between the fitted values and under the denylist. `build` and `versions` print it. It also tests the smallest k with the most exclusions, the limits of the codes beside a precise tier, and new filters |

The gate, the audit and `bench` share one scorer, with distances in double precision. It checks each of up
to 16,384 ties at the k-th distance, and estimates more from a uniform sample of them.

The fit's margin lets a check on 2,000 new queries pass 99 times in 100: about 0.003 of recall at
k = 1,000. At k = 1, the margins for the kinds of query add about 0.05. The hardest 8%, 4%, 2% and 1% of the queries have
margins of their own, which cover a rare hard region. Where a query's distances tie, as with multi-hot vectors, the fit measures it at
the end of the group of ties, where it needs the most lists.

Every mean, 1% tail and quantile that the gate measures for a published version is within its limit, also with exclusions. If it measures a shortfall
within sampling noise, or one of a frequent query, it raises the counts at that k and runs again, up to six times and by 5% at first. It refuses a
larger shortfall, which at most 1 healthy build in 1,000 has. If that is only between two fitted values of k, the
interval takes the larger value's counts instead. If no list count reaches the target, the build
repeats with fewer skipped groups, and then with more bits. Where neither is left, the fit accepts a kind of query
whose shortfall is within sampling noise if more lists would not raise its recall.

A query reads at least 8 lists, and no fewer than the 5th percentile of the sample. Each k has an upper limit. A query whose best list is farther than that of 99.5%
of the sample reads the lists of up to three times its k, as far as that limit then stays under about 640 lists.

### Routing budget

A query scores between half and four times the calibrated number of groups, according to its predicted
difficulty. Calibration keeps the centroids scanned, at all levels, within a mean of 1 MB per query,
and proportionally more above k = 3,000. The hardest queries scan about 2.7 times the mean. The promise
comes first: if the limit would cost more than a sixteenth of the allowed miss rate, as it can with
many dimensions, calibration ignores it. The `ROUTING` column of `build` and `versions` shows the mean,
and `--json` also the maximum.

### A k below the range

Load and faults never lower a query's list count, and the model's counts never fall as k grows. A k above
the range is refused. A k below it reads the lists of the range's smallest k: routing misses less there, but
the codes misrank more. The gate therefore also measures k = 1, 3, 10, 30 and so on. If the 95% interval of one
is below the target, as with items in groups of close variants, the version refuses every k below the next,
with `INVALID_ARGUMENT`. It likewise measures and limits the number of ids that such a k may exclude.
An automatic correction keeps the served version's limits, and adds bits if audited requests miss the target at such a k.
If it cannot, as with `rebuild_on_drift = false` or `--bits-per-dimension`, it takes the limits that its gate measures, provided that
the mean of all audited requests below the range misses the target. Its gate then also measures those values of k on the queries nearest to such requests.
Include the k of every caller in `--k-range`. Versions calibrated by 0.3.0 or earlier
answer every smaller k, with no promise.
