# One loop for every query: plan, scan, estimate

## Problem

In 0.4.0, `QueryPlan` had two convergence tests and seven detectors of displacement, each with its own repetitions.

- The test for unfiltered queries compared two batches, so every outlier took at least two. That was 0.14% to 0.33% of the queries
  like the sample, and the service level allows 0.1% of misses in all.
- A query in a denied region took up to nine batches, and excluded ids cost the same whether or not they were near the query.
- A node returned answers that it had itself estimated at a recall of 0.55 to 0.87.
- For format 3, the plan first computed the answer of 0.3.0, and kept it unless a second answer showed it to be wrong.

## Design

| Part | Job |
| --- | --- |
| `ListPlanner` | Chooses the lists of one vector for a `ListDemand`. It sees no scan |
| `Eligibility` | Removes excluded, denied, deleted and replaced ids in the merge. The scan applies the filter |
| `calibration_coverage` | Decides whether calibration vouches for the lists, the codes, or neither. One formula gives the depth behind removed ids and behind filtered rows |
| `EstimateMissRates` | A pure function of one batch, for the misses of unread lists and of misranked codes |
| `QueryPlan` | Accepts the answer if their sum is within the promise. Otherwise it reads more lists, then precise lists, and last reports the answer as below the target |

With the late share L, the odds of a miss are L / (1.83 (1 - 2 L)). That follows from misses that fall as the list count to the power
of -1.5, and from L = 0.5 for lists in random order. It is 1.2 to 1.8 times the misses in [the measured table](bugs/filter-excludes-near-values.md).
The estimate for the codes is unchanged, but errors are now computed only for the selected entries.

An answer below the target is refused. [That was once rejected](bugs/denied-region.md), because the caller had no alternative. It can now ask for a flagged answer.

## Measurements

Both plans searched the same versions in one process. Release 0.4.0 built them, with `--k-range 1000:3000 --max-excluded-ids 1000`, or 10:100 and 100
for k = 10. "Small" is 200,000 rows with four attributes. Each figure is one run on a loaded machine, so the times are rough.

| 10,000 unseen queries | With a further batch, before | After | Mean lists before | After | Most lists before | After |
| --- | --- | --- | --- | --- | --- | --- |
| All of `rec` | 14 | 0 | 132.3 | 129.8 | 4,096 | 1,194 |
| The same, built by this release | 14 | 0 | 131.8 | 129.2 | 4,096 | 1,194 |
| Small `text` | 29 | 0 | 62.3 | 62.3 | 595 | 595 |
| Small `rec`, k from 10 to 100 | 18 | 1 | 15.6 | 15.5 | 512 | 512 |
| 200,000 generated rows in four shards on four nodes, as `repeated_scans` | 33 | 5 | | | | |

With two of those four nodes upgraded, none of 300 plain, paged and negated queries failed, and their recall was within 0.001 of that before.

Cells are recall, lists and batches, as means of 100 or 200 queries. The small indexes were measured before the last correction below,
which adds lists to the queries that use precise lists.

| Index, k | Request | Before | After |
| --- | --- | --- | --- |
| `rec`, 1,000 | 1,000 excluded ids that are not in the index | 0.978, 483, 1.0 | 0.920, 101, 1.0 |
| | 1,000 seen ids, of which 200 are near | 0.974, 483, 1.0 | 0.952, 163, 2.0 |
| | Page 2 | 0.952, 483, 1.0 | 0.950, 473, 2.0 |
| | The nearest 3,000 denied | 0.959, 8,311, 5.9 | 0.955, 8,266, 3.6 |
| | Negated | 0.976, 27,075, 6.1 | 0.977, 29,440, 5.2 |
| Small `text`, 1,000 | Negated | 0.958, 1,085, 2.9 | 0.944, 842, 1.4 |
| | The nearest 30,000 denied | 0.990, 11,627, 8.6 | 0.990, 3,390, 3.2 |
| | Half of the rows denied | 0.972, 140, 2.2 | 0.980, 201, 2.0 |
| | 10% by price | 0.969, 87, 1.0 | 0.971, 97, 1.1 |
| | 10% by topic | 0.959, 173, 1.5 | 0.964, 207, 1.5 |
| | Not the brands of the nearest 1,000 | 0.963, 483, 2.0 | 0.973, 812, 2.0 |
| Small `rec`, 10 | 1% by price | 0.944, 112, 1.4 | 0.951, 184, 1.3 |
| | 10% by topic | 0.973, 176, 1.9 | 0.976, 166, 1.6 |
| | Not the brands of the nearest 1,000 | 0.965, 1,395, 4.9 | 0.951, 975, 2.6 |

With the precise lists disabled, small `text` refused 1% of the queries behind 3,000 denied rows (mean recall 0.943), 76% behind 10,000 (0.858) and all behind
30,000 (0.643). It refused none of 10,000 plain queries, and none with an independent range.

## Options and wrong guesses

| Attempt | Result |
| --- | --- |
| Twice the lists, unchecked, for an outlier at the model's limit | One batch, but the twelve largest `rec` queries read 1,864 to 2,338 lists |
| Checking its codes too, with the largest power of 2 within 2, 3 or 4 times its count | 4, 0 and 0 further batches on `rec`, and 9, 0 and 0 on `text`, with up to 2,048, 2,048 and 4,096 lists |
| **Four times, but only 1.5 times beyond 1,024 lists; its two halves are separate scans of one batch** | The first table. The split needs no statistics, so nodes of 0.4.0 can scan it |
| Reading the first batch again once exclusions prove to be near | Page 2 of `rec` read 578 lists. Adding only the new ones loses 0.002 of recall |
| Growing a failed filter's lists toward half of the allowed misses | 21% of the topic ranges at k = 10 took a third batch. A third of them, plus a standard error, left 16% |
| Also measuring errors in every repeated filtered scan | 4%. Most third batches came from a displacement that only the second one showed |
| Starting the precise lists at 40 lists | 0.913 behind 100 filtered rows at k = 10, against 0.940 without them. They start at 320, for 0.973 |
| One estimate for ordinary and precise lists | Negated `rec` queries stopped at 0.919, with 3% below 0.80. Lists without copies miss about twice the estimate, which is now doubled for them |
| Twice the results for those scans, in case their cutoff was the cause | No change |

## At most two batches

On default builds, a third batch had four causes: a first scan that was too short to count the denied rows, a displacement that only the second
batch measured, too few precise lists, and the noise of an estimate from 40 results. The first scan now has room for 128 removed ids and 40
further results, and a short answer multiplies its removed ids by up to 8. A displaced filter with a small k reads the precise lists at once. The
second batch is planned for a quarter of the allowed misses, and only a shortfall of three standard errors causes a third.

Cells are the share with a third batch, the recall and the lists, for 200 queries on 200,000 rows of `rec`:

| k = 10 | Before | Two standard errors | **Three, and more margin** |
| --- | --- | --- | --- |
| Not the brands of the nearest 100 | 46%, 0.972, 1,081 | 0.5%, 0.979, 767 | 0%, 0.988, 1,043 |
| Not those of the nearest 1,000 | 74%, 0.981, 2,542 | 5%, 0.963, 1,895 | 0%, 0.967, 1,901 |
| 10% by topic | 2.5%, 0.949, 145 | 1.5%, 0.947, 122 | 0%, 0.948, 116 |
| The nearest 30 denied | 97%, 0.993, 809 | | 0%, 0.993, 810 |
| The nearest 300 denied | 99.5%, 0.997, 1,832 | 0%, 0.997, 1,832 | |

On `tower` 1M, two standard errors left 7.5% and 14.5% in the first two rows, and three left 0% and 0.5%.

## Left

- Behind more excluded ids than the calibrated pages, 50% to 94% take a third batch, because the estimate must assume successive pages. Scaling the
  precise lists by the page count ended that only with a margin that read every list of that index, so it was removed.
- The plain plan has about 4,250 lines and 87 constants, against 3,727 and 85 in 0.4.0.
- Page 2 takes two batches instead of one.
- Nothing predicts the need for precise lists before the first read. A query whose first batch shows six times the calibrated depth changes to them at once.
- The tests of depth and density remain. The estimate for the codes overstates the misses of a small k up to four times, so it cannot replace them.

**Tests.** `QueryPlanTest`, `MissEstimateTest`, `DisplacementTest`, `tests/test_below_target.py`, `tests/test_batch_counts.py`, and the recall tests of the earlier entries.

## The rules in detail

These are the rules of release 0.5.0. [outlier-margins.md](outlier-margins.md) has since lowered the margins beyond 1,024 lists.

Calibration does not cover a query outside the sample, some filters, or
an answer that removed rows have pushed 25% deeper than any that it measured. Evenly scattered removals do not count toward that depth.

| A neighbor is missed because | The estimate comes from | The next batch has |
| --- | --- | --- |
| Its lists were not read | The share of the results that only the second half of the lists has | 2 to 8 times the lists |
| Its code was misranked | The errors of the distances, times their density at the k-th | The precise lists |

The answer is final once the sum of both is within the promise. A second batch is planned for a quarter of the allowed misses, and a third
follows only a shortfall of three standard errors. The counter `repeated_scans` shows the further batches.

Nodes count both outcomes as `imprecise_answers`. The audit also scores the refused answers, so it can start a rebuild with more bits.
It tests the queries near denied ids however few they are.

The estimate is that of one query, so a kind of query whose mean recall is about the target is refused in part.

### Queries outside the sample

A version stores bounds on a query's distance from the sample, on the score of its best list, and on the profile of its best 64 lists.
Versions calibrated by 0.3.0 or earlier have none.

| A query beyond | Share of queries like the sample | Reads |
| --- | --- | --- |
| An inner bound | About 1% | Four times the predicted lists, within the limit of its k. If the prediction reaches that limit, as below |
| An outer bound, which is beyond the whole sample | About 2 in as many queries as the fit has | Up to four times the predicted lists, and it checks itself |
| The bound around the mean of the sample or of a large cluster, as for a new user | Up to about 0.2% | The same |

All of them get those lists in the first batch, which nearly always suffices for a query like the sample. Others double their lists until the
estimate passes. They may need a longer timeout until the next build or `recalibrate` includes such queries.

The codes are precise enough for queries near any tenth of the rows and, under `ip` and `cosine`, for the negated sample.
Queries far from all rows may be refused if the version has no precise lists, and harder queries within the outer bounds may need more lists. The audit corrects both.

### Costs that remain

- A third batch follows for up to 3% of the queries with a distant range at k = 10, up to 17% of those with several vectors or a cap, and most
  behind over 8 to 32 times k excluded ids.

`lists_scanned` can fall by up to 40% as k grows, for about 1 query in 50 on several shards or unlike the log.
