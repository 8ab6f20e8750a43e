# Queries in a denied region missed the recall target

**Found by** the developers of the audit, and independent testers of daily operation and of request histories (models).

**Symptom.** After all rows of a synthetic region were denied, its queries had a recall of 0.13 to 0.41. The next build passed
the gate with 5% of its log at 0.37.

**Causes.**

- The gate accepted fewer than 20 such queries whatever their recall.
- The list count was extrapolated from the denied ids that the scan had seen. The first eligible entries are stray copies of
  distant rows, so a query could stop far too early.
- The codes were sized for the log's region alone, and a row's imprecise copies in distant lists counted as much as its own.

## Fix

- The gate applies a binomial test to fewer than 20 queries, and the codes are sized for regions outside the log too.
- A query that denials displace beyond its calibration is [repeated](successive-pages.md) until it converges.
- The repetitions derive each entry's standard error from its list's field table and its factors, and weight the copies by it.
  The prediction is within 25% for all metrics and 2 to 10 bits.
- The codes' miss rate is about 0.4 x error x density of distances / k. It sets how far the query must converge, and the
  counter `imprecise_answers`.
- The audit tests the queries near denied ids as a kind, from one query on, and so starts the rebuild.

The tester's case now has 0.946 without a rebuild.

**Cost.** Such a query reads at least three times as many lists as before, and the tester's reads its small index about twice.
With 30% or 70% of the rows denied at random, the check rarely applies. Queries without denied results are unchanged.

## Dense distances

With the nearest rows of each query denied in 100,000 rows of `text`, built for k = 1,000 and no exclusions. The codes were
still sized for the log alone:

| Denied | Recall | Estimated misses of the codes | Lists read |
| --- | --- | --- | --- |
| 0 | 0.908 | | 29 |
| 1,000 | 0.971 | 0.025 | 439 |
| 3,000 | 0.945 | 0.046 | 833 |
| 10,000 | 0.866 | 0.112 | 3,722 |
| 30,000 | 0.669 | 0.259 | 7,429 |

No query logic can raise the last two from these codes, since rows whose distances differ by less than the error
can be in either order under the same codes. Nor can a default precision: the density at the cutoff grows with the
denied rows, each doubling costs about one bit, and a denylist may have a million ids. Only the raw encoding covers that, and
a default build has it. With 30,000 denied, 3.5, 5.5 and 7 bits gave 0.674, 0.892 and 0.951, and an ordinary query read 0.23, 0.35 and 0.43 MB.
The stored vectors have the bits, but nodes must serve without the store.

**Fix: precise lists.** Each partition gets one more copy of its rows, raw or with up to 12 bits, in a group like those of value lists.
A query whose codes are estimated to cause over 60% of the allowed misses searches those instead, with twice the lists until few results
are new. This needs format 4. Each row below is one build on three nodes, with 12 to 80 queries; most "before" figures are from another sample of the rows.

| 100,000 rows, no exclusions | k | `text` before | After | `rec` before | After |
| --- | --- | --- | --- | --- | --- |
| 10,000 denied | 1,000 | 0.887 | 0.990 | 0.831 | 0.995 |
| 30,000 denied | 1,000 | 0.740 | 0.990 | 0.667 | 0.989 |
| 60 denied | 10 | 0.875 | 0.968 | 0.882 | 0.950 |
| 1,000 denied | 10 | | 0.927 | | 0.905 |
| 3,000 denied | 10 | | 0.832 | | 0.710 |
| Not the brands of the nearest 1,000 | 10 | 0.865 | 0.968 | 0.782 | 0.954 |
| Of the nearest 10,000 | 10 | 0.725 | 0.953 | 0.705 | 0.956 |

On all of `text` with one node, 30,000 denied rows gave 0.728 without precise lists and 0.987 with them, for 2.1 times the lists.

Two causes hid the need. The estimated shares of a `$nin` often missed that it excludes the nearest rows, which left `rec` at 0.864, so the
measured shares of its first lists now count too. And eight denied results were tolerated as chance, although at k = 1 ten of them gave 0.76.
With precise lists, that tolerance follows the denied share of the rows.

**Cost.** They take the flash of up to four copies. An ordinary query at k = 1,000 read 63.3 lists instead of 61.5 on all of `text`,
and 62.1 instead of 62.5 on 500,000 rows of `rec` with three nodes. A query that two to four denied rows displace at a k up to 10 reads 4 to 20 times its lists.

**Fleets.** A build first added them only if every node kept room for the whole version within 1,150 bytes per vector in total, which excluded fleets of over 3 or 4 nodes.
It now also adds them if three replicas fit. Behind 3,000 of 12,000 Gaussian rows, denied or filtered, k = 10 rose from 0.77-0.78 to 0.96-0.97 on 6 and on 9 nodes.
The space of a version is unchanged, so the overlap pays: three replicas of them take 330 bytes per vector at 64 dimensions, and 660 at 128.
In [the shard design's measurements](../shard-scheme.md), 380 bytes less cost 40 nodes 28% of their goodput. This change's own goodput was not measured.

An independent tester (a model) found two regressions of that change:

- On 5 nodes, a version fell from 5 replicas to 2. Leftover nodes add replicas, so the shards need more than three copies. Precise lists
  now exceed the budgets of flash and RAM rather than remove a replica, and are also added beyond them where value lists fill the budget.
- With three indexes on small drives, every daily publication was refused from the sixth on. A standby version cannot give up precise lists as it can
  [optional replicas](optional-replicas-block-publication.md). A sharded version now gets them only if half of its drive space holds it and its budget.
  A fleet of exactly four times the budget therefore has none.

More indexes still filled the drives, until their space was [derived from all indexes](precise-lists-block-publication.md).

A summary's `list_bytes` adds up overlapping shards, so it approaches 1,150 / 2 bytes per vector with two replicas although one copy is sized for 383.

**Versions without them,** and results beyond about 100 k rows at 12 bits, had the low recall until they were rebuilt, which the audit starts.
Since be4140a8, a node refuses such an answer unless the request has `allow_below_target`.

A rebuild adds no bits for a filter or for a k below the range. The gate could demand them, but a denial near a few queries
would then raise the precision for a k = 1 that no caller uses.

**Tried and removed at the time: refusing such queries** with `FAILED_PRECONDITION`. A takedown then made valid requests fail, also 6% of
a region whose mean recall was 0.93. Where half of the queries were refused, the others still had only 0.86 to 0.90.

**Tests.** `tests/test_denied_regions.py`, `tests/test_precise_lists.py`, `tests/test_precise_list_space.py`, `PreciseListsTest`, `ResidualErrorTest`, `RefusesFewQueriesWithALowRecallNearDeniedIds`
and `DetectsASingleQueryNearDeniedIds`. The denial test of
`tests/test_drift.py` now denies a topic's nearest rows, because its earlier case needs no rebuild.
