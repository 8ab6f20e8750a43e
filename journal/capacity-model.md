# The capacity model

**Problem.** The target fleet cannot be measured, so its cost has to be predicted from small runs.
Two things change on the way: the index grows, and a query is spread over more nodes.

## Measurements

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
