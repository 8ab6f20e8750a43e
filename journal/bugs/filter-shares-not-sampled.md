# Calibration did not sample filters down to 0.1% of the rows

**Found by** an independent tester of the query path (a model).

**Symptom.** With `--k-range 1000:3000`, the rarest sampled filter matched 0.31% of the rows.

**Cause.** The share was at least the smallest k divided by 320,000. A filter also needed 32 matches in the core sample, which has
fewer rows in many dimensions.

**Fix.** The share goes down to 0.1%, or to k rows, and the 32 matches count in the whole input.

**Cost.** The rarest filters of a large build rank up to three times as many lists. Builds of 100,000 rows took as long as before.

**Test.** `FilterShareTest`.
