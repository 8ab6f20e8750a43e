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

**Tests.** `ResidualEncoderTest`, `test_one_very_long_row_does_not_raise_the_reads_under_inner_product`.
