# One very long vector coarsened other distances

Found by the developers, and measured by an independent tester (all models).

**Symptom.** Under `ip`, one of 50,000 rows of `rec` times 1e6 gave other rows distance errors of up to 58%, and raised
the reads from 13 to 335.

**Causes.** The row moved the centroid of its partition, which sets the routing norm, and the centers of the 8-bit scores that
train the lists. It also stretched the linear scale of the radial coefficients in its lists.

**Fix.** Those means omit a row with over 100 times the median norm that would move them by a tenth of it. A list whose radial step
would exceed the error of its codes gets the origin as its reference point, so that lengths use the logarithmic scale. The format is unchanged.

| Change | Reads | 99th percentile of the error | Largest |
| --- | --- | --- | --- |
| None | 335 | 0.049 | 0.58 |
| Only the reference point, which was tried first | 333 | 0.048 | 0.68 |
| **Both** | 14 | 0.072 | 0.29 |
| Without the long row | 13 | 0.046 | 0.18 |

**Cost.** The lists that hold such a row are less precise than others, as the last two rows show.

## Many long rows

Where long rows were a large part of a list, they still set its reference point and the median at which the scale of the
magnitudes becomes logarithmic. Both now follow the list's shortest row, or the index's median norm if that is larger. Steps of that scale
can exceed 10%, so the encoder quantizes such a list twice, and the second codes absorb the rounding of the magnitudes.

| 300 of 50,000 rows of `rec` times | 99th percentile before | After | Largest before | After |
| --- | --- | --- | --- | --- |
| 1 | 0.048 | 0.048 | 0.37 | 0.37 |
| 1,000 | 0.209 | 0.068 | 1.42 | 0.34 |
| 1,000,000 | The build failed | 0.074 | | 0.26 |

These are for k = 1,000 and 4 bits. On `text` with a new seed, the percentiles are 0.030, 0.052 and 0.048. The rest of the
difference is the loss of the reference point, which the linear radial scale of the list format forces.

**Tests.** `ResidualEncoderTest`, `test_one_very_long_row_does_not_raise_the_reads_under_inner_product`.
