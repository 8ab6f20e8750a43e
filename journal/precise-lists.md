# Which precise lists a build adds

**Problem.** A node refuses an answer whose codes cannot rank it, so a version without fine enough [precise lists](bugs/denied-region.md)
now fails such requests. In 0.4.0, these cases lacked them although the drives had space:

| Case | Why |
| --- | --- |
| `--copies` or `--bits-per-dimension` | The build guessed that whoever sets a size wants no further lists |
| A sharded fleet whose drives hold under twice the flash budget, as at 200 billion vectors | Space was taken from the overlap only with spare drives |
| Attributes | Value lists filled the budget, and beyond it the lists had only 12 bits. Behind 1,000 filtered rows, k = 1 had a recall of 0.615 |
| Codes of over 9 bits | 12 bits add too little, and raw lists were not tried beyond the budget |

The choice had three tiers, each with its own test of space and its own preference between raw lists and codes.

**Rule.** The build takes the finest encoding, from raw downward, with which the required replicas fit beside four copies in the other lists, or
beside an explicit `--copies`. The limit is the flash budget. If nothing fits it, or the index has attributes, the limit is an eighth of the drives
where that is more, and `build` warns. Only `--no-precise-lists` omits the lists. `build` and `versions` state whether the result is raw.

| Option | Result |
| --- | --- |
| Raw whenever the drives have space | Written and removed. By arithmetic, three replicas of `rec` would take about 1,600 bytes per vector, so no measurement on a small index would hold for full drives |
| Never beyond the budget | Written and removed. Three replicas have 383 bytes each, and four copies of 128 dimensions at 5 bits take about 360, so requests that 0.4.0 answered would be refused |
| Fewer than four copies | Not built. Every query would [read more](shard-scheme.md) |
| **The budget first** | Chosen |

Plain queries on every tenth row of `rec`, with `--k-range 1000:3000 --max-excluded-ids 1000`. One build each, and the gate's 1,000 queries:

| Nodes | Release | Bytes per vector of a replica | Lists read at k = 1,000 | 1,700 | 3,000 |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.4.0 | 549 | 49.4 | 70.4 | 107.6 |
| 1 | Now | 549 | 49.4 | 70.4 | 107.6 |
| 3 | 0.4.0 | 366 | 49.6 | 70.3 | 106.3 |
| 3 | Now | 366 | 49.8 | 70.3 | 106.3 |

The lists have the same size. The later builds also have the new [definition of a tie](distance-ties.md), which their calibration uses.

**Cost.** A fleet with full drives now pays for precise lists with overlap. Raw lists may lower the other lists to four copies, where 0.4.0 kept six.
The effect of either on goodput was not measured.

**Limit.** An index without attributes whose budget holds only codes still refuses queries behind about 100 x k removed rows at 12 bits, whatever its drives.
`--encoding raw` answers them.

**Tests.** `tests/test_precise_list_options.py`, `ChoosePreciseListsTest`.
