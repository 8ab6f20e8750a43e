# The offline prototype

Before any server existed, the question was how few bytes a query for 1,000 to 3,000 neighbors can read
from fixed-size lists at a mean recall of 0.90. The fleet's drives allow 2.6 MB per query at 70%
utilization. Other entries compare their results with the simulation recorded here.

Its code is not in the repository. It ranked centroids exactly, had no calibration margin, counted 9 bytes
of id and factors per entry without page rounding, and averaged copies over the whole index, so a server
pays somewhat more. Rows about routing used 300 to 2,000 queries, and rows with codes about 200.

## What each step gained

`sift`, about 224 entries per list, a fixed probe count:

| Step | Lists at k=1,000 | MB | Lists at k=3,000 | MB |
| --- | --- | --- | --- | --- |
| Balanced lists, one copy, raw vectors | 430 | 12.8 | 645 | 19.2 |
| 56 primaries per list, 4 copies | 207 | 6.2 | 356 | 10.6 |
| 28 primaries per list, 8 copies | 173 | 5.1 | 312 | 9.3 |
| 3-bit codes, with the first copy's estimate | 247 | 3.2 | 394 | 5.0 |
| 3-bit codes, with the mean of the copies' estimates | 208 | 2.7 | 354 | 4.5 |
| 3.5 bits instead | 189 | 2.8 | 328 | 4.8 |
| 4 bits instead | 180 | 2.9 | 320 | 5.2 |
| 2.5 bits instead | 281 | 3.1 | 427 | 4.7 |

Small cells with many copies, short codes and no reranking became the design.

- Bytes depend mostly on the number of centroids, and reads on the number of copies. With 28 primaries,
  4 copies read the same bytes as 8 in twice the reads; 16 read 10% more bytes in 45% fewer reads.
- The SOAR loss scanned 23% fewer entries than copies in the nearest lists. The AIR loss tied with it.
- Copies must cross partition boundaries. At k=1,000 a query needed 174 lists with copies anywhere, 207
  with copies in two partitions, and 309 with copies only in their own.

## Probe count

At k=1,000, queries needed from 18 lists (1st percentile) to 600 (99th). Boosted trees on 17 features of
the centroid distances predicted the logarithm with a cross-validated R² of 0.95.

| Policy | Mean lists | Mean recall | 1st-percentile recall |
| --- | --- | --- | --- |
| Fixed | 174 | 0.90 | 0.68 |
| Proportional to the square root of the prediction | 157 | 0.90 | 0.76 |
| Proportional to the prediction | 180 | 0.90 | 0.83 |
| Fixed, so that 90% of queries reach 0.90 | 330 | 0.96 | 0.80 |
| Predicted, so that 90% of queries reach 0.90 | 223 | 0.93 | 0.86 |

Prediction therefore buys the tail of the recall distribution more than the mean cost.

## Shards and growth

With 40 shards cut by METIS, a query at k=3,000 touched 9.3 of them, against all 40 with random
placement. From 1.1 to 10.8 million vectors, the lists needed at k=1,000 doubled, from 86 to 174. That
growth is the main risk at 200 billion vectors.

## Rejected

| Idea | Result |
| --- | --- |
| More bits for near lists than for far ones | 5% |
| A low-rank covariance or 4 to 16 sub-centroids for each list | 2-11% beyond a radius-aware score, on lists with one copy, for several times the RAM |
| An analytic Gaussian estimate of each query's recall | Worse than a fixed count |
