# Exact neighbors inside the build

Calibration needs the exact top k (up to 10,256) of up to 6,000 queries among all input vectors. Two
things about that do not scale if done plainly: the partial results and the arithmetic.

## Partial results

| Option | Input passes | Output on 1M `sift` rows, k = 3,256, 62 tasks |
| --- | --- | --- |
| Every assign task writes its own top k | 0 extra | 8.5 GB, computed; grows with the task count (270 GB at 100M) |
| A separate stage of query blocks x long row spans | 12-60 extra | Small, but 1,000 tasks at 100M need 60 passes; not built |
| Bounds from the sample, in the assign pass | 0 extra | 177 MB, measured; nearly independent of the task count |

The first plan was a cap of k times the task's share of the rows. It is wrong for input sorted by
topic, where one task holds all of a query's neighbors.

The bound of a query is its r-th neighbor in the 160,000-row core sample. The number of sample rows
within the true top k is binomial with mean m = k x sample / N, so r = m + 6 sqrt(m) + 8 is beyond the
top k except with a probability below 10^-9. Input sorted by topic wrote the same bytes as the
original order (314.8 and 315.7 per vector, the vectors included).

A bound on the distance alone would let every one of a million identical vectors through, for every
query. The bound is therefore a (distance, id) pair, and that input wrote 250 bytes per vector.

r never falls below 8, so at 200 billion rows a query has about 10 million candidates: 0.7 TB in all,
which is 3 bytes per vector.

## Arithmetic

6,000 queries x 128 dimensions are 2.3 million float operations per vector without fused
multiply-add, which determinism forbids. That was 57 of the 392 µs per vector in the first profile
(loaded machine), and unlike the rest of calibration it does not shrink with the input size.

`BoundedSearch` rounds both sides to 8 bits after subtracting the batch mean, bounds the error of each
product by the Cauchy-Schwarz inequality, and hands the survivors to `ExactSearch`, so the results are
bit-identical. `bounded_search_benchmark`, ns per pair, three interleaved runs on Zen 5:

| Pairs within the bound | As in `sift` at | Float32 | 8-bit filter |
| --- | --- | --- | --- |
| 1 in 2,000 | 10M rows | 4.08-4.11 | 0.49-0.51 |
| 1 in 200 | 1M rows | 4.27-4.32 | 1.15-1.20 |
| 1 in 40 | 150K rows | 5.00-5.03 | 3.78-5.43 |

A survivor costs about 130 ns, for its gather and transposition. So a query block with more than 1
survivor in 20 pairs (small inputs, identical vectors) goes to the float32 kernel as a whole. The
assign stage of 1M `sift` rows now takes 8 µs per vector, and 38 on identical vectors.

Not tried: a lower bound from the first principal components, which does not carry over to the inner
product.
