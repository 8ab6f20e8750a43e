# Attribute filters

Over-fetching for a category with 10% of the items gave a recall of 0.38 at k = 15,000. A filter inside the
search must know how many lists to read, but the probe model is calibrated without filters, and no calibration
can cover every conjunction.

## Design

1. Lists hold bit-packed, order-preserving codes, so every operator is a set of code ranges.
2. RAM holds for each list a mask of up to 32 value ranges per attribute, which proves that a list cannot match,
   and two sampled entries, which estimate the eligible share of its group.
3. The probe model's unfiltered count is scaled by those shares before any read.
4. The scan reports the first list of each result. If too many results first appeared in the second half of
   the lists (the *late share*), the query reads more. This is a dependent read, but the table shows its need.

## Measurements

`benchmarks/check_filters.py`: 500,000 rows, 80 queries, k from 1,000 to 3,000, target 0.9. `cluster` selects
whole clusters and `region` one cap of the sphere; both are far from most queries. Cells have the mean recall,
its first percentile and the lists read. The first count is share^-0.7 times the unfiltered one.

| `rec` (unfiltered: 120 lists) | Prediction alone | Late share up to 16% | Up to 10% |
| --- | --- | --- | --- |
| independent 50% | 0.897, 0.83, 199 | 0.924, 0.87, 221 | 0.948, 0.89, 287 |
| independent 10% | 0.835, 0.62, 720 | 0.924, 0.87, 1,048 | 0.951, 0.92, 1,462 |
| independent 1% | 0.870, 0.61, 6,252 | 0.959, 0.93, 9,045 | 0.972, 0.96, 11,968 |
| cluster 50% | 0.863, 0.63, 238 | 0.921, 0.84, 323 | 0.943, 0.89, 448 |
| cluster 10% | 0.784, 0.43, 742 | 0.931, 0.88, 1,477 | 0.949, 0.92, 2,013 |
| cluster 1% | 0.851, 0.59, 3,820 | 0.956, 0.88, 5,650 | 0.969, 0.93, 6,602 |
| region 50% | 0.896, 0.76, 206 | 0.929, 0.87, 243 | 0.949, 0.91, 319 |
| region 10% | 0.803, 0.45, 902 | 0.931, 0.85, 1,883 | 0.951, 0.92, 2,642 |
| region 1% | 0.869, 0.60, 2,176 | 0.971, 0.93, 3,332 | 0.978, 0.96, 3,797 |

| `text` (unfiltered: 72 lists) | Prediction alone | Late share up to 16% | Up to 10% |
| --- | --- | --- | --- |
| independent 50% | 0.904, 0.85, 118 | 0.935, 0.89, 140 | 0.960, 0.93, 203 |
| independent 10% | 0.869, 0.70, 435 | 0.949, 0.92, 654 | 0.971, 0.95, 948 |
| cluster 10% | 0.837, 0.59, 483 | 0.950, 0.92, 890 | 0.966, 0.94, 1,241 |
| region 10% | 0.817, 0.52, 663 | 0.944, 0.90, 1,314 | 0.962, 0.92, 1,853 |

The guess that lists grow like share^-0.7, as they do with k inside the calibrated range, was wrong: six times
the lists give 0.835 at 10%. A likely cause is that copies are placed for the ranks that unfiltered queries need.
The prediction is now linear in the share, and the limit of the late share is 14%.

## Value lists

Separate partitions for each value would make unfiltered queries read every value's lists. Instead each partition
gets one more copy of its rows, divided by value, in a group that the router lacks. Unfiltered queries read the
same lists as without it. At 10% it cuts 1,260 lists to 203 on `rec`, and at 1% 10,862 to 34. At this size 34
lists hold every eligible row; a large index was not measured.

With the late share of ordinary lists, the first percentile at 10% was 0.796 on `rec`, so value lists get half of it.

## Not tried

Placing copies for logged filtered queries, and choosing the precision for filters: no measured filter needed more bits.
