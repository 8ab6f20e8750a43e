# Precise lists stopped the daily publications of several indexes

The limit below was later replaced by [one quota](../drive-quota.md).

**Found by** independent testers of precise lists (models).

**Symptom.** With three or more indexes on drives that hold the versions of 0.3.0, every publication was refused with
`too little drive space` from the second or third day on.

**Causes.**

- A build took up to a quarter of the drives for [precise lists](denied-region.md), whatever the other indexes would need.
- Only a publication frees a version's space, so full drives stayed full.

## Fix

**A limit from all indexes.** The drives must hold the required replicas of two versions for each model tag, and one more of the
largest. A version with precise lists gets its max-min fair share of that space: it has fewer copies, and then fewer
bits. Taking all spare space instead would let concurrent builds overcommit it. Overlap and optional replicas are not
counted, since each build fits them to the free space. There is no limit if the other indexes cannot fit anyway.

The limit is never below the estimated size with 8 copies and no precise lists. At first a build could omit them, and an independent tester of the fix
(a model) saw a filter's recall fall from 0.965 to 0.714, while further copies took the space that this freed.

**Recovery.** No limit foresees an index that is added later, as each is on the first day. If precise lists block a version,
standby versions go down to two replicas.

**Tried and removed:** unloading the rollback version at the start of such a publication. It left no rollback during the loading or after a
failure to load, so only `--discard-rollback-version` does that. The column "After" was measured with it and without that lower bound.

Refused builds of 5,500 vectors with 128 dimensions, on one drive for each node. One run each:

| Nodes | Replicas | Drive, MiB | Indexes on each day | 0.3.0 | Before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 3 | 12 | 3, 3, 3, 3 | 3* | 6 | 0 |
| 3 | 3 | 15 | 4, 4, 4, 4 | 4* | 9 | 0 |
| 3 | 3 | 17 | 4, 4, 4, 4 | 0 | 8 | 0 |
| 6 | 3 | 9 | 5, 5, 5, 5 | 11 | 11 | 0 |
| 2 | 2 | 15 | 4, 4, 4, 4 | 4* | 11 | 1 |
| 1 | 2 | 16 | 4, 4, 4, 4 | 4* | 10 | 1 |
| 2 | 2 | 19 | 3, 3, 5, 5, 5 | 3* | 14 | 1 |
| 3 | 3 | 26 | 4, 4, 4 | 0 | 0 | 0 |
| 3 | 2 | 14 | 4, 4, 4, 4 | 0 | 0 | 0 |
| 6 | 2 | 9 | 5, 5, 5, 5 | 0 | 0 | 0 |
| 3 | 3 | 16 | 4, 4 with 0.3.0, then 4, 4, 4 | 3* | 0 | 0 |
| 3 | 3 | 22 | The same, with concurrent builds after the upgrade | 0 | 0 | 0 |

\* For fragmentation, although the versions fit. In the last five rows, the fix changed no version's bytes per vector.

The final code published four indexes for four days on the drives of 17, 26 and 14 MiB, and was refused on the third day with 19 MiB.

**Cost.** On such drives, versions have fewer copies or coarser precise lists. During a recovery, a rollback may have two replicas.

**Left to the quota.** With one or two replicas, standby versions have no replica to give up, so this fix still refused publications
once precise lists filled the drives. The quota made both expected failures pass (3aa5731c). The alternatives were standby versions with a single replica, or other indexes without a
rollback for a day. Both silently weaken a promise, so neither was built. An index that is never built again keeps its precise lists.

**Tests.** `DriveQuotaTest`, `StandbySpaceTest`, `ChoosePreciseListsTest`, the daily builds
in `tests/test_precise_list_space.py`.
