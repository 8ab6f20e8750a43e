# Several vectors and group caps

## Problem

A feed request has several vectors and a cap for each creator. As separate queries, they pin no common version, read shared
lists repeatedly, and each read for the whole k. A cap applied by the client leaves fewer than k rows.

## Design

The answer reaches some *depth* among the nearest rows of each vector. `RequestPlan` runs one `QueryPlan` for each vector in
lockstep, and gives each its depth as its k. The first batch is for half of an even share of k, or for 1.2 k with one vector
and a cap. It shows the depths, and a further batch reads the lists that they add.

Scans return the attribute keys of their results, which serve both the cap and `return_attributes`. Codes would be smaller, but
written and updated values have none. The audit gets the plain answer of one random vector, so it does not check the merge.

## Measurements

All of `rec`, built by release 0.4.0 with six attributes and `--k-range 10:10000 --max-excluded-ids 10`, was searched in one
process, once. Recall is by id against an exact search. Lists are those read, and the ratio is to a plain query of the first
vector for the same k or, in the last five rows, for the depth of the exact answer. Those rows have 150 requests, and the others 60.
Brands and topics are 1,000 and 50 regions of the space, creators are mostly within one brand, and sellers are independent of it.

| Request | k | Recall | Lists | Ratio | Three or more batches |
| --- | --- | --- | --- | --- | --- |
| 3 unrelated vectors | 1,000 | 0.927 | 183 | 1.95 | 0% |
| 8 similar vectors | 1,000 | 0.951 | 222 | 2.40 | 0% |
| 12 unrelated vectors | 200 | 0.925 | 323 | 6.06 | 0% |
| The same | 3,000 | 0.911 | 600 | 3.67 | 0% |
| With seven conditions and 10,000 seen ids | 3,000 | 0.975 | 1,906 | 11.6 | 62% |
| Also with a cap of 3 by creator | 3,000 | 0.972 | 1,940 | 11.9 | 17% |
| Or by seller | 3,000 | 0.972 | 2,112 | 12.9 | 8% |
| One vector, 3 by creator | 2,000 | 0.927 | 141 | 1.10 | 0% |
| 3 by seller | 2,000 | 0.923 | 146 | 1.04 | 0% |
| 1 by creator | 100 | 0.926 | 35 | 1.04 | 0% |
| 3 by brand | 100 | 0.907 | 128 | 1.59 | 37% |
| 3 by topic | 50 | 0.907 | 183 | 1.74 | 60% |

No other design was measured, and the constants of `request_plan.cc` are first choices.

## Left

- Shares are very uneven under the inner product. In four traced requests, one of 12 vectors had all 3,000 results. A smaller
  first batch should therefore save most, above all under a filter.
- A dominant vector often has every row of its first lists in the answer. The first batch then overstates the depths of the
  others, and one of them read the lists of the whole k in each of three such traces.
- The depth of an incomplete answer is extrapolated linearly, which may explain the third batches of groups that are regions.
- Nothing estimates how often the codes misrank the rows within a group. Groups of near duplicates are not measured.
- `text` and `tower` are not measured.

**Tests.** `tests/test_requests.py`.
