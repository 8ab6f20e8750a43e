# Nearly parallel `cosine` rows had a recall of 0.55, while the build reported 0.98

Found by the developers, and reproduced by an independent test.

**Symptom.** Gaussian rows plus an offset of 1e6, 3e6 or 1e7 in every component reached 0.92, 0.86 and 0.55 against float64, without an error.

**Cause.** Normalization to float32 moves a row by up to 2^-24, which reorders rows that are only a few times as far apart. The gate and the audit score the
normalized rows, so neither sees that loss.

**Fix.** If 99% of the rows are within an angle of 7.6e-6 of one direction, every query is refused, and so is the build. The message asks to subtract the common offset. Rounding is then under 1% of the rows' radius. An offset of 1e5 is still accepted, and has 0.953.

**Cost.** Such an index no longer builds, and a stored one refuses its queries. With an offset of 1e6 it had reached the target on this dataset.

**Limits.** Rows within an angle of 1.2e-7 still count as duplicates, since exact multiples of one vector differ that much by rounding. The test sees the radius of all rows, not that of one cluster among several.

**Test.** `test_build_fails_if_normalization_reorders_the_cosine_rows`.
