# Queries behind a small group of deleted rows missed the target after a compaction (partly fixed)

**Found by** an independent test, and reproduced by a developer.

**Symptom.** With the nearest 10 to 45 rows of a few points deleted, the queries near those points had a recall of 0.82 to 0.89 at k = 10.

**Cause.** A group of under 20 rows formed no region. Under `ip`, nor did a larger one without a query of the log near it. Where a region existed, k-means had
mixed the group with distant rows, so that the normal distribution underestimated the near ones, and a query needed 10 + k / 4 of them.

**Fix.** While the removed rows fit into the regions, up to 512, and are at most 5% of the rows, the version stores all of them. A query counts the rows of a
region whose sample is at least a quarter of it, and checks its answer from 4 + k / 4 counted rows.

Recall at k = 10 after a compaction, by the rows deleted near each of three points. The index has 20,000 rows of 48 dimensions; seed 1.

| Option | `ip`: 10 | 15 | 30 | 45 | `l2`: 10 | 15 | 30 | Lists of other queries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 0.892 | 0.854 | 0.841 | 0.816 | 0.904 | 0.906 | 0.916 | 19 |
| Find groups from 5 rows, against the whole live sample | 0.892 | 0.854 | 0.841 | 0.816 | 0.904 | 0.906 | 0.916 | 19 |
| The same with a threshold of 4 | 0.892 | 0.854 | 0.851 | 0.832 | 0.933 | 0.923 | 0.952 | 19 |
| Count the rows | 0.892 | 0.854 | 0.843 | 0.817 | 0.904 | 0.906 | 0.942 | 19 |
| Count them, with a threshold of 4 | 0.899 | 0.854 | 0.901 | 0.931 | 0.929 | 0.941 | 0.952 | 19 |
| **And store all of them** | 0.958 | 0.955 | 0.952 | 0.963 | 0.973 | 0.963 | 0.952 | 19 to 20 |

With seed 2, the lowest group rose from 0.827 to 0.946, and other queries read the same lists. I had expected the size of the group to be the cause, but a more
sensitive search found nothing: no query of the log was near the groups.

**Cost.** The affected queries read 80 to 190 lists. Other queries of such a version compute up to 512 distances, which took 2.8 µs at 64 dimensions. They now skip
that if k / 4 exceeds the removed rows.

**Limits.** If over 2% of the gate's queries are behind the groups, as after training on that
traffic, they do not check their answers and have the gate's guarantee: single groups had 0.89 to 0.93.

A further attempt looked for a signal that needs no stored rows. Behind removed rows, the first results are denser than the next 40 explain. With exact distances, these
shares of the queries behind 15 to 45 removed rows fall below a threshold:

| Ordinary queries below it | Gaussian, 20,000 rows | `tower`, 60,000 rows |
| --- | --- | --- |
| 0.2% | 3% | 1% to 2% |
| 2% | 13% to 16% | 14% to 17% |
| 10% | 38% to 43% | 37% to 45% |

Ordinary queries would pay several times for a gain of about 0.01, so it was not built. Storing every removed row costs each query 5.5 ns for each of them, and a usual compaction removes
over 10,000. With 600 further deleted rows, groups of 12 to 20 had 0.88 to 0.91.

## Among more removed rows

A compaction now ranks the removed rows and stores the densest 512 or fewer. Up to 4,096 of them serve as queries. The density of a query's nearest removed rows is the distance by
which they precede its nearest live ones, relative to the spread of those. A control exchanges the removed rows with as many live ones, and shows which densities chance yields.

| Simulated option | Outcome |
| --- | --- |
| Euclidean neighbors under `ip` | Finds almost no group |
| Moving each query to the mean of its neighbors | Finds no more groups |
| Counting the removed rows before the second live one | Finds fewer, since the count has few values |
| Only densities above the control's maximum | Finds 0 to 7 of 12 groups in 48 Gaussian dimensions |
| At least 16 rows, plus twice those of the control | Finds 88% of 12 groups, but 55% of uniform removals store a chance group |
| **32 rows plus twice the control's, and under `ip` 64 plus four times** | Finds 81% of 12 groups, and 60% of 3. Chance groups: none of 30 under `ip`, 9 of 30 otherwise |

Six compactions that each replaced a random tenth of the rows gave these mean lists. Single compactions of one binary vary by up to half between runs, so a cost of 15% is neither shown nor excluded. The looser
one also stored all members of the written regions.

| Family | Before | Looser rule | Chosen |
| --- | --- | --- | --- |
| 13, `ip` | 10.0 and 9.2 | 11.3 | 10.4 |
| 10, `ip` | 11.6 | 17.9 | 13.5 |
| 18, `l2` | 15.8 | 11.7 | 15.4 |

These are single runs with a new seed, 20,000 rows and groups of 15 deleted rows. Each cell has the recall at k = 10 behind the groups, and the number of groups below 0.9.

| Data, and further deleted rows | Before | After | Their lists | Lists of other queries |
| --- | --- | --- | --- | --- |
| Gaussian, `ip`, 600 | 0.888, 8 of 12 | 0.964, 0 | 24 to 115 | 21.9, as before |
| Gaussian, `l2`, 2,000 | 0.887, 6 of 12 | 0.939, 2 | 21 to 81 | 19.0, as before |
| `text`, 2,000 | 0.925, 3 of 12 | 0.961, 0 | 16 to 50 | 10.4 to 10.8 |
| Family 13, `ip`, 2,000 | 0.949, 0 of 6 | 0.949, 0 | 13 | 9.9, as before |
| Family 18, `l2`, 2,000 | 0.892, 4 of 6 | 0.931, 2 | 16 to 71 | 15.7, as before |

**Cost.** A compaction runs four more exact searches of up to 4,096 queries in up to 16,384 rows.

**Open.** A group that is no denser than chance, as in many intrinsic dimensions, keeps 0.86 to 0.89. So does one with too few rows in the sample of 16,384 removed rows.
`test_every_small_group_among_a_tenth_of_the_rows_reaches_the_target` is an expected failure.

**Tests.** `test_queries_behind_small_groups_of_removed_rows_reach_the_target`, `test_small_groups_of_removed_rows_outlast_new_training`,
`test_small_group_among_many_removed_rows_reaches_the_target`.
