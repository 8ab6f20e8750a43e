# Resource growth under repeated builds

## Problem

The first hour of `benchmarks/soak.py` ([fault-testing.md](fault-testing.md#soak)) left three things
growing: etcd's memory, from 83 to 152 MiB in the second half, its keys, and each node's memory, by
6 KiB per cycle. Runs with 2,000 vectors, at 1.5 s per cycle, reproduced them within minutes.

| Growth | Cause | Change |
| --- | --- | --- |
| etcd's memory | etcd 3.4 keeps its Raft log in memory until 100,000 entries, and every commit of task results is one | `snapshot-count` is 5,000. Memory levels off after 150 cycles |
| etcd's keys | Two for each build, kept for a week | An index keeps at most 100 finished builds |
| A node's memory, early | The list cache fills with the lists of replaced versions, up to its limit | None. The soak uses 4 MiB, so that this ends early |
| A node's memory, later | Bounded buffers that approach their limits slowly; see below | None. The soak draws queries uniformly |

The guess was a record kept for each version, and it was wrong. heaptrack, attached to a node for 250
cycles, found under 10 KB unfreed at its exit. In the second half of that time the live heap grew by
0.5 MB: 0.37 MB in the scan's buffers, which keep the size of the largest query so far, and 0.13 MB in
the sample of distinct queries, which a Zipf law fills slowly. The controller's live heap varied by
1 KB over the same half.

## Result

One hour at da973b4, with `--vectors 10000 --rate 200` on four shared cores and tmpfs: 1,322 cycles, and
all 676,932 queries answered. Cells are the medians of the four quarters.

| Resource | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Memory of etcd, MiB | 37.8 | 40.2 | 43.1 | 42.2 |
| Of the controller | 20.8 | 21.6 | 21.8 | 22.3 |
| Of node 0 | 33.2 | 37.4 | 37.7 | 37.8 |
| Of node 1 | 33.1 | 34.1 | 34.6 | 35.0 |
| Of node 2 | 35.2 | 37.5 | 35.9 | 37.9 |
| Of the larger worker | 24.9 | 27.1 | 28.4 | 28.1 |
| etcd's keys | 212 | 212 | 212 | 212 |
| etcd's database in use, MB | 7.9 | 8.5 | 7.9 | 7.7 |
| Drive space ever written, MB | 30.5 | 32.2 | 33.0 | 33.3 |
| Descriptors of a node, store entries | 53, 93 | 53, 93 | 53, 93 | 53, 93 |

From the second quarter to the fourth, the resident memory of nodes and controller still rose by 0.4 to
0.9 MiB, or 0.7 to 1.5 KiB per cycle. Since the heap profiles show no leak, that is probably those
buffers and the allocator's fragmentation; a longer run would tell. The drive figure is a high-water
mark, which rises whenever more versions than ever before are within their grace period at once.

A run of 20 minutes at 22f6016 had 395 cycles and answered all 225,644 queries. Descriptors, keys and
store entries were the same as above. Its nodes ended at 37.6 to 39.2 MiB, after steps of about 3 MiB like
those of the first half hour above, so it is too short to show a plateau.
