# How a query crosses the cluster

## Problem

Only a shard's replicas hold its list centroids, so an exact choice of lists takes two rounds: score
the groups, then scan. On separate machines each round costs a round trip and two messages per shard.
The question was whether a cheaper protocol wins, and how many shards a query has to ask at all.

## Protocols

40 two-core VMs with a median round trip of 2.4 ms, `text` in 40 shards, memory-backed drives, list
cache off, eight load generators. Three alternating runs of 3 s each.

| Protocol | Commit | Mean at 2,000 queries/s, ms | CPU per query there, ms | Saturation, queries/s | Nodes per query |
| --- | --- | --- | --- | --- | --- |
| Two exact rounds | kept | 14.0, 15.0, 16.5 (still starting) | 3.9, 4.0 | 5,358, 5,108, 5,121 | 7.1 |
| All list centroids on every node | 903c7da | 9.0, 9.6, 9.2 | 3.4, 3.5, 3.4 | 6,705, 6,901, 6,703 | 4.8 |
| Forward to the home shard, then two rounds | 231273c | 16.3, 18.1, 17.7 | 3.8, 4.1, 4.1 | 4,895, 4,993, 4,696 | 6.4 |

- **All centroids on every node** is the fastest: one round trip less and 30% more throughput. It is
  not shipped, because RAM then grows with the node count. At 3 to 4 bytes of centroids per vector,
  40 nodes with 2 replicas would hold 60 to 80 bytes per vector and replica, against a cap of 8. It is
  also the floor of any one-round protocol, and even it misses the 8 ms mean on this network.
- **Forwarding** saves the home shard's four messages but adds a hop for the 24 KB answer, and loses.
- **Not built:** a home shard that sends the others a distance threshold. The first table row against the
  second bounds its gain. The two rounds now mostly run within one node, which the client picks; see
  [shard-overlap.md](shard-overlap.md).

An attempt to compare the three on one shared machine gave CPU times between 1.5 and 1.7 ms for all of
them, where a quiet minute had given 0.65 ms. It was discarded.

## Skipping minor shards

The first guess was that fan-out is set by the lists. It is set by the candidate groups: on the
generated preset (2M vectors, 40 shards, k = 2,000) the scan round touched 9.7 shards, but the scoring
round 29.6. Dropping the least important shards, up to a share of the rank-weighted groups, with the
probe model unchanged (300 queries):

| Weight | Share | Preset: shards scored | scanned | recall | `text`: scored | scanned | recall |
| --- | --- | --- | --- | --- | --- | --- | --- |
| | 0 | 29.6 | 9.7 | 0.909 | 12.8 | 5.4 | 0.903 |
| 1 / (8 rank + n) | 0.05 | 20.0 | 9.2 | 0.908 | 8.4 | 5.1 | 0.903 |
| | 0.15 | 13.3 | 7.8 | 0.904 | 5.4 | 4.2 | 0.900 |
| Its square | 0.02 | 20.1 | 9.2 | 0.908 | 8.2 | 5.1 | 0.903 |
| | **0.05** | 15.4 | 8.6 | 0.906 | 6.2 | 4.6 | 0.902 |
| | 0.10 | 11.4 | 7.4 | 0.902 | 4.6 | 3.9 | 0.899 |
| | 0.20 | 7.4 | 5.7 | 0.890 | 3.1 | 2.9 | 0.890 |

The shipped share is half of the allowed miss rate, and calibration makes up the recall. On 40 nodes a
query then touches 12.8 nodes at 1M vectors, 9.1 at 10M and 6.4 at 100M.

The first version applied the rule unconditionally, and the property test failed on 52 of 840 seeds:
with few groups, or with identical vectors, a skipped shard caps the recall that any list count can
reach. Now a search of all groups skips nothing, the share is stored in the manifest, and a build that
has to retry sets it to 0.

## Results per shard

A shard returns at most 4 × its share of the rank-weighted lists × k, plus 96. When the merge cannot
prove that this cutoff was safe, the shard is scanned again. That happened for 0.1% of `text` queries
on 8 shards and for under 0.05% on 40. Other factors were not tried.

## One round with a score threshold

With overlapping shards, the 7% of queries that needed a second node were half of the slow answers on 40 VMs,
because they paid two more round trips.

| Option | Assessment |
| --- | --- |
| Send the home's candidates, and let the other shard run the exact plan | Not built. Exact only for two shards; more need an exchange between all of them |
| The other shards scan generously, and the home discards the excess | Not built. A distance depends on the set of scanned lists, so the answer would still change |
| **The home predicts from its own lists, and sends the score of its last one** | The lists read are still a prefix of the global order. Only the count is estimated |

The home's candidates are stretched by the inverse of its share of the weighted groups, so that their features
resemble those of all shards. Every repeated step uses two rounds. The rule is a
field of the probe model, so stored versions keep their answers.

`rec` in 20 shards at overlap 2, where 52% of queries use several nodes; 2,000 queries, k = 1,000 / 3,000:

| Rule | Lists per query | Recall | Its first percentile |
| --- | --- | --- | --- |
| Two rounds | 148 / 261 | 0.940 / 0.938 | 0.847 / 0.857 |
| Threshold, also in the pilot round of calibration | 185 / 460 | 0.939 / 0.931 | 0.828 / 0.839 |
| **Threshold, from the fit round on** | 144 / 255 | 0.936 / 0.933 | 0.831 / 0.842 |

In the second row the pilot compared group counts while the other shards always had the largest, so it chose far
too few groups. The last row also has a small change to calibration's margin (0dd76ce), so it shows only that
the cost at equal recall is a few percent at most.

The groups that [two homes](home-table.md#second-homes) share often lack a query's best ones, and then say little about
the rest. So the first round scores shards until they have a given share of the weighted groups. `rec` with 4 copies on
20 nodes, which reads about 141 lists in one shard:

| Scored share | Lists per query | Queries that score a second task |
| --- | --- | --- |
| The homes alone if they have a fifth, else all shards | 169 | |
| The same, but a query whose homes share under 60% uses only its best home | 155, and a third less simulated goodput | |
| 75% | 148 | 38% |
| 50% | 154 | 17% |
| **50%, with weights that fall three times as fast, and fewer second homes** | 153 | 11% |

## An id in several shards

A scan averages the estimates of an id's copies, but the merge kept the smallest distance of any shard, which favors
the ids with an underestimated copy. It showed when 2M `sift` rows in six shards failed the calibration of exclusions, even
without skipping, while the same lists in one shard passed. The merge now takes the mean, except for formats 1 and 2.

| Lists per query, 4 copies, 20 nodes | One shard | Smallest | **Mean** |
| --- | --- | --- | --- |
| `rec` | about 141 | 153.1 | 149.5 |
| `sift` | 127.7 | Fails | 132.2 |

A mean could push an id past the last result of a truncated shard, which would then be scanned again. It is
therefore limited to just below that result.

## One set of scans

The plan had three ways to repeat a scan, each with its own state. It now keeps its finished scans in a set. A repeated step
raises the limit of some, or adds the lists that none has read; it empties the set first if all limits were too low.
That last case could also keep the scans, but versions of formats 1 and 2 would then change their answers.
