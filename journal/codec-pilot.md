# Choosing the precision on a sample

## Problem

More bits shorten the probe list but leave room for fewer entries, and too few put the recall target
out of reach, which costs a whole rebuild. The choice must be made before any list exists, in a few
seconds. `residual-codes.md` describes the real indexes that serve as the reference here.

## First version: measure every candidate

The pilot clustered a sample three times into cells of list size, encoded them at up to 15 precisions,
and measured the recall of an exhaustive scan at each decade of k (`2aad368`). It took 10-19 s. It also
chose 2 bits for k from 1,000 to 3,000, with which `text` did not reach 0.90 in 200 lists, and `sift`
needed 288 lists where 3 bits need 177.

The assumption was that the loss at a given k does not depend on the number of vectors. That holds for
small k only. At k=1,000 the neighbors are 2.5% of the sample, and their distances are far apart.
Share of neighbors lost to quantization at 3 bits:

| k | `sift` sample | `sift` index | `text` sample | `text` index |
| --- | --- | --- | --- | --- |
| 1 | 0.058 | 0.072 | 0.097 | 0.078 |
| 10 | 0.046 | 0.054 | 0.063 | 0.066 |
| 100 | 0.026 | 0.040 | 0.039 | 0.052 |
| 1,000 | 0.018 | 0.045 | 0.028 | 0.055 |

The index's figures are from deep probes, except at k=1,000, where they are derived from the probe
counts by the model below.

## Chosen: one measurement and a cost model

The pilot measures k=1 and k=10 once, at 3.5 bits, or higher if more than a quarter is lost. The value
at k=10 stands for every larger k.

- Each bit divides the odds of a miss by 1.8. The index's losses at 2, 2.5 and 3 bits on `sift` (0.088,
  0.062, 0.045) give 1.95.
- Lists grow like (routing miss rate)^-0.75. The prototype's 174 lists at recall 0.90 and 330 at 0.96 give
  an exponent of 0.7.
- Below k=100 the two losses add: on `sift` at k=10 that predicts 1.59 times the lists of raw vectors,
  against 1.62 measured. From k=100 they add in quadrature: 1.09 against 1.09 on `sift` at k=1,000, and
  1.21 against 1.15 on `text`. At k=100 it is optimistic, 1.09 against 1.20.
- Entries scanned grow like capacity^0.25. The 4 KiB steps of the list size make the cost a sawtooth.

Choices from 160,000 rows, as bits and list size. They take 2-6 s on one loaded core, and 0.5-1.3 s from
20,000 rows.

| Target | k | `sift` | `text` | Generated, inner product |
| --- | --- | --- | --- | --- |
| 0.90 | 1,000-3,000 | 2.5, 12 KiB | 3.5, 8 KiB | 2.5, 8 KiB |
| 0.90 | 1-10,000 | 3.25, 12 KiB | 4.5, 12 KiB | 3, 8 KiB |
| 0.80 | 1-10,000 | 2, 8 KiB | 3, 8 KiB | 2, 8 KiB |
| 0.95 | 1-10,000 | 4.5, 16 KiB | 6, 12 KiB | 4.5, 12 KiB |
| 0.99 | 1-10,000 | 8, 28 KiB | 9, 16 KiB | 8, 16 KiB |

Full builds of 2M `sift` vectors with 4 shards and calibrated probe counts, all with 12 KiB lists, agree
with the first choice. Fewer than 2.5 bits were not built.

| Bits | Entries per list | Reads at k=1,000 | Reads at k=3,000 |
| --- | --- | --- | --- |
| 2.5 | 265 | 91.1 | 158.6 |
| 2.75 | 243 | 96.7 | 167.2 |
| 3 | 224 | 113.8 (recall 0.911) | 177.6 |

The model was checked up to 10.8M vectors. If the loss grows at larger sizes, the gate refuses the
version, and the build repeats with more bits, and last with raw vectors.
