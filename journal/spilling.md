# Which lists hold a vector

[demand-training.md](demand-training.md) has since replaced the choice of copies that this entry describes.

Lists read per query is the main cost of the system. With SOAR spilling, all of `sift` needed 178 and
318 lists (k = 1,000 and 3,000) for recall 0.90 with exact distances and a fixed probe count. The
targets are 190 and 330 reads *after* coding loss, the calibration margin and the tail rule.

Unless a row says otherwise, figures are the fixed list count for mean recall 0.90 at k = 1,000 /
3,000, with exact distances, 1,000 unseen queries, 196 entries per list, a mean of 8 copies and the
first million vectors of `sift`. Each is one run. Counts are deterministic. CPU times come from a
machine with more runnable threads than cores, where the same run varies by a factor of two.

## Result

| Design | Lists | Own gain |
| --- | --- | --- |
| SOAR, lambda 1, 10 proposals for each vector, lists keep the best (commit 79b940f) | 88.7 / 167.1 | |
| + list score raised by 0.3 x squared radius | 85.1 / 157.8 | 4% / 6% |
| + centroid moved halfway to the mean of the entries | 83.6 / 156.6 | 2% / 1% |
| Copies learned from sampled queries, with prices, instead of SOAR | 77.3 / 145.1 | 8% / 7% |

The gain holds at small k, for which nothing is trained: at recall 0.92, k = 10 needs 16.4 lists
instead of 17.9, and k = 100 needs 33.1 instead of 36.8. Inner product gains far more; see
[inner-product-routing.md](inner-product-routing.md).

On all of `text` the count falls from 66.1 / 132.7 to 60.7 / 123.9. The gain there goes to typical
queries: the mean of the lists that each query needs to reach 0.92 by itself *rises* from 80.6 / 159.2
to 83.3 / 161.0. On `sift` that mean falls from 104.1 / 196.5 to 93.6 / 174.4. Giving hard training
queries more weight is untried. The learned design was not measured this way on all of `sift`.

## The method

One vector in 24 is a training query. Each has two linear ramps: the probability that a vector at a
given distance is among its results, and the probability that it reads a list with a given score. A
vector then picks lists greedily. A list's gain is the expected number of queries that need the vector,
read that list, and read none of the lists picked so far. The vector stops when no gain exceeds the
list's price, so a hub gets up to 20 copies and an outlier only its primary.

Prices make the demand for each list 1.1 times its capacity. Three demand rounds, each over a quarter
of the vectors, alternate with price rounds. They alternate because the owner of a list learns the
demand from its neighbors, and they learn its new price one stage later. A full list drops the
proposals of least gain. Lists end up 96-97% full.

Primaries stay in their own partition, which guarantees that they fit without any negotiation. The
nearest list of another partition still gets the vector, as a copy.

## What mattered

From a single-process prototype. Rows of one table differ only as stated.

| Variant (one query in 12, 128 candidate lists for each vector) | Lists |
| --- | --- |
| Reference | 76.2 / 141.8 |
| One query in 4, at three times the CPU | 74.7 / 139.6 |
| 256 candidate lists | 76.4 / 141.5 |
| Narrow read ramps, and a covered query loses all its weight | 81.0 / 147.5 |
| Centroids and biases refitted between price rounds | 86.1 / 161.6 |

| Variant (one query in 24, 64 candidates out of 1,024 for each batch of 512 vectors) | Lists |
| --- | --- |
| Reference, narrower ramps | 86.2 / 159.6 |
| No price rounds, one price for all lists | 110.5 / 202.5 |
| Primary in the nearest list instead of the list of highest gain | 85.3 / 158.3 |
| Wider ramps and nearest primary | 82.6 / 155.1 |
| The same with 128 candidates | 82.5 / 154.1 |
| The same with 2,048 lists for each batch | 78.8 / 148.6 |
| The same with 8,192 instead of 4,096 queries for each batch | 81.3 / 152.4 |
| The same with 7 instead of 3 price updates | 81.9 / 153.6 |

The final code with 260 entries for each list:

| Variant | Lists | Note |
| --- | --- | --- |
| Defaults | 60.6 / 112.5 | 2.8 bytes of RAM for each vector |
| 5 copies | 66.1 / 118.0 | 1.7 bytes, 0.6 times the flash |
| 12 copies | 59.2 / 112.7 | 4.1 bytes, 1.5 times the flash |
| Demand 1.25 times the capacity | 60.9 / 113.0 | Lists are 99% full, but more first choices are dropped |
| Training queries read 40% more lists | 61.0 / 112.9 | |
| Training results reach 16 instead of 24 list capacities | 61.4 / 114.0 | |
| 2 price updates instead of 3 | 61.6 / 113.9 | Saves about 13% of the CPU |
| Demand from one vector in 8, smaller price steps | 62.1 / 114.7 | Saves about 15% |
| 2 updates, one vector in 6, 4,096 lists and queries for each batch | 63.8 / 118.1 | Saves about 35% |

The cheaper settings were rejected because a list is read far more often than it is built.

With two million vectors in 270 small partitions, 56 neighbor partitions instead of 96 cost 2% (99.4 /
186.1 against 97.4 / 182.8). A task takes as many as fit in 128 MB, about 76 for `sift`.

## Copy counts and list sizes in full builds

The first million vectors of `sift` at 2.5 bits, with the [current ranking](list-ranking.md), real codes
and calibration: the gate's means at k = 1,000 / 3,000, from one `local_build_benchmark` run each.

| Copies | List size | Entries | Lists read | MB read | Flash and centroid RAM, relative |
| --- | --- | --- | --- | --- | --- |
| 4 | 12 KiB | 266 | 66.6 / 113.8 | 0.82 / 1.40 | 0.5, 0.5 |
| **8** | **12 KiB** | 266 | 58.3 / 103.3 | 0.72 / 1.27 | 1, 1 |
| 12 | 12 KiB | 266 | 56.7 / 103.1 | 0.70 / 1.27 | 1.5, 1.5 |
| 8 | 8 KiB | 174 | 81.5 / 150.6 | 0.67 / 1.23 | 1, 1.5 |
| 8 | 24 KiB | 542 | 34.2 / 56.8 | 0.84 / 1.40 | 1, 0.5 |
| 16 | 24 KiB | 542 | 37.0 / 57.8 | 0.91 / 1.42 | 2, 1 |

The last column is computed from the copies and the entries. Beyond 8 copies nothing is gained. Lists of
8 KiB save 3-7% of the bytes for 40-46% more reads and half as much RAM again. Lists of 24 KiB cost 10-17%
more bytes and save over 40% of the reads and half the RAM, which suits a fleet that is bound by either.

## Wrong guesses

- **The sample size would limit the gain.** Three times the queries gave 2%. Wide ramps regularize
  better than more data.
- **A batch's 1,024 nearest lists would contain each member's best 64.** They do not, and the miss
  erased the whole gain. A batch now has 6,144.
- **Refitting centroids in every round would compound.** It moves the demand faster than prices
  follow, and lists fell to 87% full. The refit now happens once, after the lists are final.
- **More copies and centroids would pay.** With SOAR on two million vectors, 14 copies instead of 8
  (6.4 instead of 3.7 bytes of RAM for each vector, 1.8 times the flash) gave 103.0 / 200.2 against
  108.3 / 200.7. At a fixed list size the lists of one query mostly repeat each other.

## Cost and limits

- Distances in the inner loop use 7-bit residuals from the batch's center. The float32 prototype
  took 1,240 µs for each vector, and all refinement rounds and the final pass took 100-120 µs
  on the loaded machine (200 µs in one run of the whole build), against 60-70 µs for SOAR. That was
  over the share that the build's budget of 150 µs leaves; [build-cpu.md](build-cpu.md) halves it.
- Training queries are base vectors. The query log is not used, so traffic that needs vectors which no
  base vector needs finds them in their primary lists only. Calibration then raises the probe count.
- The ramps suit k from 1,000 to 3,000 whatever the index's range of k.
