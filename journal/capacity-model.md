# The capacity model

**Problem.** The target fleet cannot be measured, so its cost has to be predicted from small runs.
Two things change on the way: the index grows, and a query is spread over more nodes.

## First measurements, with disjoint shards

The generator's 64-d preset under the inner product, k uniform in 1,000-3,000, list cache off, all
nodes on one 32-core machine with drive files on tmpfs. Other jobs kept its load average at 30-80, so
CPU times are rough. Each cell is the range of three 3 s runs. The 400K rows ran at 100 queries/s per
node with Zipf(0.9), and the 1.6M rows at 30 per node with uniform popularity.

| Vectors | Nodes | Reads | Nodes per query | CPU ms |
| --- | --- | --- | --- | --- |
| 400K | 1 | 122-130 | 1.0 | 1.89-1.97 |
| 400K | 4 | 120-123 | 2.7 | 2.56-2.67 |
| 400K | 10 | 119-123 | 7.3-7.4 | 2.87-3.08 |
| 400K | 20 | 92-102 | 13.2-13.6 | 3.27-3.40 |
| 400K | 40 | 76-81 | 22.2-22.5 | 2.70-2.85 |
| 1.6M | 10 | 134-139 | 6.3-6.4 | 2.23-2.51 |
| 1.6M | 40 | 134-135 | 21.4 | 4.07-4.40 |

## What they decided

- **A remote node costs 0.12 ms.** At 1.6M, 15 more nodes per query add 1.8 ms. At 400K, 12.4 more add
  1.4 ms. The first remote nodes cost more (0.4 ms each from 1 to 2.7), which the model ignores.
- **Fan-out grows as nodes^0.85.** The slope from 10 to 40 nodes is 0.80 at 400K and 0.88 at 1.6M. The
  first guess, a square root, came from thinking of shards as cells of a low-dimensional space. It would
  have predicted 12.7 nodes per query instead of 21.4.
- **Fan-out falls as vectors^-0.07**, the mean of -0.11 at 10 nodes and -0.035 at 40. The first model
  had no such term and sent each query to over a thousand servers at 200 billion vectors. This exponent
  rests on a 4x range and is the least certain.
- **The model uses lists scanned, not drive reads.** Reads fell from 121 to 79 as the 400K fleet and
  its rate grew, while lists scanned stayed at about 127: on so small an index, concurrent queries
  share reads. Queries on a large index rarely do.
- **Reads grow as vectors^0.3 and k^0.55** by default. Both come from the [offline prototype](offline-prototype.md) on `sift`
  (86 to 174 lists from 1.1M to 10.8M vectors; 173 to 312 from k=1,000 to 3,000). The preset's size
  exponent between 400K and 1.6M is only about 0.1, so `plan` fits it whenever it is given two sizes.

## Check

Predictions for 1.6M vectors on 40 nodes, which measured 134 reads, 21.4 nodes and 4.07-4.40 ms:

| From | Reads | Nodes per query | CPU ms |
| --- | --- | --- | --- |
| 1.6M on 10 nodes | 139 | 20.7 | 4.09 |
| 400K on 4 and on 10 nodes | 184 | 26.9 | 6.61 |

The first row is not an independent test, because the defaults were derived from these runs. The second
misses by over 50%: with one size, the default size exponent overstates this dataset's growth, and a fit
to 4 and 10 nodes overstates the fan-out. `plan` needs two sizes, and a reference of at least 10 nodes.

On the first 40 VMs, this model came within 5% of the measured saturation from a 10-node run, but only
because its errors cancelled: CPU was 66% too high, fan-out twice too high, and the tunnels were missing.

## The refit for overlapping shards

The preset on two-core VMs with drive files on disk, `--zipf 0`, one node down, one run of 10 s each:

| Nodes, overlap, queries/s | Vectors | Lists | Reads | CPU ms | Remote nodes |
| --- | --- | --- | --- | --- | --- |
| 10, 5, 2,000 | 1M | 64 | 52 | 1.23 | 0.17 |
| | 10M | 90 | 76 | 1.44 | 0.07 |
| | 25M | 101 | 88 | 1.47 | 0.01 |
| 40, 6, 4,000 | 1M | 69 | 57 | 2.36 | 1.65 |
| | 10M | 91 | 78 | 1.90 | 0.37 |
| | 100M | 141 | 125 | 2.15 | 0.09 |

- **The exponents apply to the remote nodes**, not to all nodes. A query always has its home, and a power
  law on a value near 1 says nothing. They fall as vectors^-0.65 and grow as shards^1.4 (1.6 at 1M, 1.2 at
  10M).
- **CPU time has a fixed part.** From 1M to 25M the bytes grow by 60% and CPU time by 20%. Scaling all of it
  by bytes was one cause of the old overestimate.
- **A remote node costs 0.5 ms** between VMs, from the three 40-node rows; on one machine it cost 0.12.
- **Reads are the measured ones.** Adjacent lists share a read at every size, which saves 11% to 19%. The
  exponent is still fitted on lists.
- **RAM is 2% of the shards' size**, so that it follows the overlap.

| 100M on 40 nodes, from the 10-node rows | Reads | CPU ms | Nodes | Highest rate |
| --- | --- | --- | --- | --- |
| New formulas, old defaults | 107 | 1.62 | 1.02 | 19,700 |
| New formulas, new defaults | 107 | 1.67 | 1.03 | 19,700 |
| Measured | 125 | 1.97 | 1.09 | 13,400 |

The formulas of the first row were written before any of these runs. It was computed after the 40-node
result was known, without tuning. The second row is not independent, because its defaults come from the
40-node rows. The measured CPU time is from a run at the same load per node.

**The rate is missed by 47%.** The size exponent is not constant: 0.12 from 1M to 10M, and 0.19 from 10M to
100M, which explains 17%. The rest is the machines. The ten VMs' disks sustained 54,000 reads/s in a closed
loop, and the 40 averaged 45,000 when they were offered 15,600 queries/s with a deadline, the highest rate
tried there. The goodput is not predicted at all: the ten nodes hold the service level at 37% of their
saturation, which would be 7,300 queries/s on 40, and the measured value is 0.

For 200 billion vectors, the model gives 126 servers from 10M and 100M, 104 from all three sizes, and 75
from 10-node runs at saturation. The old cost of a remote node would give 105 instead of 126. If the size
exponent keeps rising, all of these are too low.

## A range, and trained lists

`plan` now takes the size exponent from the two largest sizes, because one fit over all sizes had hidden its rise, and
prints the result for the lowest and the highest exponent between adjacent sizes. It takes the replicas and the number
of nodes from the measurement, since a build chooses its own shards. [fleet-runs.md](fleet-runs.md) has the runs.

| Highest rate of 39 nodes | Predicted from | Predicted | Measured | Error |
| --- | --- | --- | --- | --- |
| 500M, timeout of 100 ms | The same index at 8,000 queries/s | 18,913 | 18,748 | +1% |
| The same | 100M alone, with the default exponent | 14,595 (12,400 to 20,100) | 18,748 | -22% |
| 500M, timeout of 20 ms | The same index | 18,913 | 14,437 | +31% |
| 100M, timeout of 20 ms | The same index at 10,000 queries/s | 23,164 | 17,858 | +30% |

The first row is partly luck: at saturation a query took 1.62 ms instead of 2.06, and the median node used 83% of its core.
The model knows nothing of refusals, so it is too high under a short timeout.

| Data, sizes | Lists | MB | CPU ms | Nodes per query | Servers with the default fan-out exponent |
| --- | --- | --- | --- | --- | --- |
| Preset, 100M and 500M on 40 VMs | 146, 165 | 1.21, 1.40 | 1.68, 2.06 | 1.09, 1.10 | 73 |
| `rec`, 0.2M and 2M on 10 nodes of one loaded machine | 105, 162 | 0.88, 1.46 | 2.60, 2.65 | 2.53, 1.78 | 261 |
| `sift`, the same | 62, 135 | 0.79, 1.73 | 3.33, 3.62 | 5.58, 3.65 | 65,105 |

The last figure is the model diverging: more servers mean more nodes per query, which need more servers. The manual therefore
holds the nodes per query constant for `rec` and `sift`.

## 2 billion vectors

The model was not changed for these runs.

| 39 nodes | Predicted from | Predicted | Measured | Error |
| --- | --- | --- | --- | --- |
| Highest rate at 2 billion, timeout of 100 ms | The same index at 15,600 queries/s | 33,396 | 35,890 | -7% |
| The same | 100M alone, with the default exponent | 16,773 | 35,890 | -53% |
| Goodput at 2 billion | The same index | 23,377 | 15,600, in one run of three | +50% |

The default exponent of 0.3 is far from this dataset's 0.09, so one size is not enough. The goodput was not searched for.

From 100M and 2 billion, the three runs at 15,600 queries/s give 42, 41 and 41 servers. Their bytes differ too little to fit the
fixed CPU time, so all of it grows with the bytes. With the control's 0.14 ms as the fixed part the result is 40, and from the
CPU time at saturation it is 33.

`rec` and `sift` were first measured at 500 queries/s, which overloaded the one VM, and then at 100 and 60: 81 and 142 lists for
`rec` at 0.2M and 2M, and 75 and 177 for `sift` at 0.4M and 4M. The results, 620 and 11,000 servers, are far above the
earlier 240 and 2,584. The exponents rose by 0.05 and 0.03, and the nearly idle nodes took 3.7 and 11.5 ms for a query.
`sift` also read 21 KB for each list at 4M, against 12 KB at 0.4M; whether its build chose larger lists was not checked.
